// The values and structures of moorline.h, which says what each means.
using System;
using System.Runtime.InteropServices;
using Moorline.Rooms;

namespace Moorline
{
    /// <summary>Negative values are failures.</summary>
    public enum Status
    {
        Ok = 0,
        WouldBlock = 1,
        EndOfStream = 2,
        BadHandle = -1,
        BadArgument = -2,
        System = -3,
        Internal = -4,
        TooLarge = -5,
        Unsupported = -6,
        Closed = -10,
        PeerClosed = -11,
        ConnectionReset = -12,
        TimedOut = -13,
        Draining = -14,
        Overloaded = -15,
        Tls = -16,
        Transport = -17,
        StreamReset = -20,
        StreamStopped = -21,
        StreamOverflow = -22,
        NotOpen = -23,
        Denied = -30,
        LoginDenied = -31,
        Replaced = -32,
        Kicked = -33,
        Full = -34,
        AlreadyJoined = -35,
        Version = -36,
        Broken = -37,
        Undelivered = -38,
    }

    public enum EventKind
    {
        Connected = 1,
        Closed = 2,
        StreamAccepted = 3,
        Readable = 4,
        Writable = 5,
        DatagramReady = 6,
        PathChanged = 7,
        DatagramAcknowledged = 8,
        DatagramLost = 9,
        Silent = 10,
        Heard = 11,
        FailoverEnded = 12,
        SendFailed = 13,
        Draining = 14,
        DialFailed = 15,
        TokenWanted = 16,
        LoggedIn = 17,
        RoomReadable = 18,
        Answered = 19,
        SessionEnded = 20,
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct QuicEvent
    {
        public EventKind Kind;
        public Status Status;
        public Connection Connection;
        public QuicStream Stream;
        public ulong Value;
        public ulong Network;
        public ulong IsTcp;
        public Session Session;
        public Room Room;
        public Request Request;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct QuicNetwork
    {
        public ulong Id;
        public ulong IsMetered;

        /// <summary>The ID is an interface index, or on Android the result of <c>Network.getNetworkHandle()</c>.</summary>
        public QuicNetwork(ulong id, bool isMetered) { Id = id; IsMetered = isMetered ? 1u : 0; }
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Stats
    {
        internal uint Size;
        public uint Resumed;
        public ulong RttUs;
        public ulong RttMinUs;
        public ulong CongestionWindow;
        public ulong BytesInFlight;
        public ulong PacketsSent;
        public ulong PacketsLost;
        public ulong DatagramSizeMax;
        public ulong JitterUs;
        public ulong SinceHeardUs;
        public uint OutgoingLossPercent;
        public uint IncomingLossPercent;
        public ulong Network;
        public ulong IsTcp;
    }

    [StructLayout(LayoutKind.Sequential)]
    internal unsafe struct Config
    {
        public uint Size;
        public uint HostThread;
        public uint IdleTimeoutMs;
        public uint HasSocket;
        public ulong Socket;
        public byte* BindAddress;
        public byte* Alpn;
        public byte* TrustPem;
        public byte* PinnedPem;
        public ulong HandshakeTimeoutMs;
        public uint TcpPort;
        public uint TcpOnly;
        public uint SilenceThresholdMs;
        public uint FailoverDialTimeoutMs;
        public uint FailoverBackoffMinMs;
        public uint FailoverBackoffMaxMs;
        public ulong FailoverReplacedCode;
        public ulong HasCollector;
    }

    public sealed class Settings
    {
        /// <summary>Does all work inside <see cref="Client.Poll"/>. Only names and TCP then take threads.</summary>
        public bool HostThread;
        /// <summary>Zero for 30 s.</summary>
        public TimeSpan IdleTimeout;
        /// <summary>How long a dial may take. Zero for 10 s.</summary>
        public TimeSpan HandshakeTimeout;
        /// <summary>A bound UDP socket, such as <c>Socket.Handle</c>. It is duplicated.</summary>
        public IntPtr? Socket;
        /// <summary>Otherwise the address to bind. Null for any port.</summary>
        public string BindAddress;
        /// <summary>The application protocol, such as "harbor/1".</summary>
        public string Alpn;
        /// <summary>The certificate authorities to trust, as PEM text. Null for the system's, except on Android.</summary>
        public string TrustPem;
        /// <summary>In their place, the one certificate that the server must show.</summary>
        public string PinnedPem;
        /// <summary>The TCP port of the ferry at each server's address, for networks that block UDP. Zero for none.</summary>
        public ushort TcpPort;
        /// <summary>Uses only that.</summary>
        public bool TcpOnly;
        /// <summary>How long an answer may be missing before Silent, at which a failover dials the next server. Zero for 1 s.</summary>
        public TimeSpan SilenceThreshold;
        /// <summary>How long a failover gives each dial in its first round. Zero for 2 s.</summary>
        public TimeSpan FailoverDialTimeout;
        /// <summary>The longest random wait before a failover's first dial after a loss. Zero for 500 ms.</summary>
        public TimeSpan FailoverBackoffMin;
        /// <summary>What that wait may double to. Zero for 8 s.</summary>
        public TimeSpan FailoverBackoffMax;
        /// <summary>The code with which a failover closes the connection that it gives up.</summary>
        public ulong FailoverReplacedCode;
    }

    /// <summary>Thrown only for misuse and by the system's refusals. What a peer or a path does is a status.</summary>
    public sealed class MoorlineException : Exception
    {
        public readonly Status Status;

        internal MoorlineException(Status status) : base(Library.LastError) { Status = status; }
    }
}
