// The values and structures of sessions and rooms. moorline.h says what each means.
using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Moorline.Rooms
{
    public enum RoomEventKind
    {
        Entered = 1,
        Present = 2,
        Message = 3,
        Joined = 4,
        Left = 5,
        Fate = 6,
        Stale = 7,
        Away = 8,
        Back = 9,
        Gap = 10,
        Ended = 11,
    }

    public enum Fate { None = 0, Confirmed = 1, Refused = 2, Expired = 3, Unknown = 4 }

    public enum Gap { None = 0, HistoryGone = 1, LogLost = 2, Unread = 3 }

    /// <summary>A place in a room's order. An epoch of 0 means none.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Position
    {
        public ulong Epoch;
        public ulong Index;
    }

    [StructLayout(LayoutKind.Sequential)]
    public unsafe struct RoomEvent
    {
        internal uint Size;
        public RoomEventKind Kind;
        /// <summary>For Ended, why. It is Ok only for the member's own leave.</summary>
        public Status Status;
        public Fate Fate;
        public Gap Gap;
        /// <summary>For Entered and Gap, how many Present events follow.</summary>
        public int Count;
        /// <summary>For Message and Fate, the size of the message in the buffer.</summary>
        public int Length;
        internal int PlayerLength;
        public ulong Ticket;
        /// <summary>The place after this event, at which a late joiner can begin.</summary>
        public Position Position;
        internal fixed byte Player[256];

        /// <summary>The player's name as UTF-8. It allocates, and <see cref="CopyPlayer"/> does not.</summary>
        public string PlayerName
        {
            get { fixed (byte* name = Player) return Encoding.UTF8.GetString(name, PlayerLength); }
        }

        /// <summary>Copies the bytes of the player's name, which are at most 255, and returns their count.</summary>
        public int CopyPlayer(byte[] buffer)
        {
            fixed (byte* name = Player) Marshal.Copy((IntPtr)name, buffer, 0, PlayerLength);
            return PlayerLength;
        }
    }

    [StructLayout(LayoutKind.Sequential)]
    internal unsafe struct SessionConfig
    {
        public uint Size;
        public uint GivesConnections;
        public byte* Token;
        public UIntPtr TokenLength;
        public uint PatienceMs;
        public uint CloseTimeoutMs;
        public uint RoomsMax;
        public uint RequestsMax;
    }

    [StructLayout(LayoutKind.Sequential)]
    internal struct RoomConfig
    {
        public uint Size;
        public uint History;
        public Position From;
        public uint OutboxMax;
        public uint InboxMax;
        public uint ConfirmWithinMs;
        public uint ConfirmsAtOnce;
        public ulong ResumeAfterSilenceMs;
    }

    public sealed class SessionSettings
    {
        /// <summary>A token that never changes. Null to be asked for one on each connection, by TokenWanted.</summary>
        public byte[] Token;
        /// <summary>What every gateway's certificate must be valid for. Null for its own host.</summary>
        public string ServerName;
        /// <summary>Gives each connection in a Connected event, for raw streams and datagrams. Dispose it after its Closed.</summary>
        public bool GivesConnections;
        /// <summary>How long a gateway may leave a login, a join or a hurried message unanswered, or a token may take. Zero for 5 s.</summary>
        public TimeSpan Patience;
        /// <summary>How long a close waits for fates and answers. Zero for 10 s.</summary>
        public TimeSpan CloseTimeout;
        /// <summary>Rooms at once. Zero for 64.</summary>
        public int RoomsMax;
        /// <summary>Requests that have not been disposed. Zero for 256.</summary>
        public int RequestsMax;
    }

    public sealed class RoomSettings
    {
        /// <summary>Begins at the oldest message that the room keeps.</summary>
        public bool History;
        /// <summary>Or where to begin, from an earlier event.</summary>
        public Position From;
        /// <summary>The bytes of messages that may await their fate. Zero for 256 KiB.</summary>
        public int OutboxMax;
        /// <summary>The bytes of events that may wait to be read. Zero for 1 MiB.</summary>
        public int InboxMax;
        /// <summary>How long a confirmation may wait to share a packet. Null for 10 s.</summary>
        public TimeSpan? ConfirmWithin;
        /// <summary>After a silence this long it skips stale brief messages. Zero for the lifetime of its own last one.</summary>
        public TimeSpan ResumeAfterSilence;
    }
}
