// The values and structures of moorline.h, which says what each means.
using System;
using System.Runtime.InteropServices;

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
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct QuicEvent
    {
        public EventKind Kind;
        public Status Status;
        public Connection Connection;
        public QuicStream Stream;
        public ulong Value;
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
    }

    public sealed class Settings
    {
        /// <summary>Starts no thread. All work is then done inside <see cref="Client.Poll"/>.</summary>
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
    }

    /// <summary>Thrown only for misuse and by the system's refusals. What a peer or a path does is a status.</summary>
    public sealed class MoorlineException : Exception
    {
        public readonly Status Status;

        internal MoorlineException(Status status) : base(Library.LastError) { Status = status; }
    }
}
