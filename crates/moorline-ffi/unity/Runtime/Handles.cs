// Handles are numbers in structs, so no message allocates, and a copy that outlives its object only draws an error.
using System;
using System.Runtime.InteropServices;
using static Moorline.Native;

namespace Moorline
{
    public static class Library
    {
        /// <summary>The cause of this thread's last negative status, from a call or an event.</summary>
        public static string LastError => Marshal.PtrToStringUTF8(moorline_last_error());

        /// <summary>The code that came with it, for a close, a reset or a stop.</summary>
        public static ulong LastCode => moorline_last_code();

        /// <summary>The reason that the server's application gave with it, for Denied, LoginDenied, Kicked and Full.</summary>
        public static string LastReason => Marshal.PtrToStringUTF8(moorline_last_reason());

        /// <summary>Frees every client and ends every thread. It also runs by itself when scripts are unloaded.</summary>
        public static void Shutdown() => moorline_shutdown();

        static Library() { AppDomain.CurrentDomain.DomainUnload += (sender, arguments) => Shutdown(); }

        internal static void WatchForUnload() { }
    }

    public unsafe partial struct Client : IDisposable
    {
        public readonly ulong Handle;

        public static Client Create(Settings settings)
        {
            if (settings == null) throw new ArgumentNullException(nameof(settings));
            Library.WatchForUnload();
            // A blank alone is an error, since it would otherwise mean the system's trust.
            bool hasPem = !string.IsNullOrEmpty(settings.TrustPem) || !string.IsNullOrEmpty(settings.PinnedPem);
            Func<string, byte[]> pem = text => hasPem ? Optional(text) : Text(text);
            fixed (byte* address = Optional(settings.BindAddress), alpn = Optional(settings.Alpn))
            fixed (byte* trust = pem(settings.TrustPem), pinned = pem(settings.PinnedPem))
            {
                var config = new Config
                {
                    Size = (uint)sizeof(Config),
                    HostThread = settings.HostThread ? 1u : 0,
                    IdleTimeoutMs = Milliseconds(settings.IdleTimeout, nameof(settings.IdleTimeout)),
                    HasSocket = settings.Socket.HasValue ? 1u : 0,
                    Socket = (ulong)settings.Socket.GetValueOrDefault(),
                    BindAddress = address,
                    Alpn = alpn,
                    TrustPem = trust,
                    PinnedPem = pinned,
                    HandshakeTimeoutMs = Milliseconds(settings.HandshakeTimeout, nameof(settings.HandshakeTimeout)),
                    TcpPort = settings.TcpPort,
                    TcpOnly = settings.TcpOnly ? 1u : 0,
                    SilenceThresholdMs = Milliseconds(settings.SilenceThreshold, nameof(settings.SilenceThreshold)),
                    FailoverDialTimeoutMs = Milliseconds(settings.FailoverDialTimeout, nameof(settings.FailoverDialTimeout)),
                    FailoverBackoffMinMs = Milliseconds(settings.FailoverBackoffMin, nameof(settings.FailoverBackoffMin)),
                    FailoverBackoffMaxMs = Milliseconds(settings.FailoverBackoffMax, nameof(settings.FailoverBackoffMax)),
                    FailoverReplacedCode = settings.FailoverReplacedCode,
                    HasCollector = 1,
                };
                Client client;
                Check(moorline_client_new(&config, &client));
                return client;
            }
        }

        /// <summary>A Connected or a Closed event follows.</summary>
        public Connection Connect(string address, string serverName)
        {
            Connection connection;
            fixed (byte* where = Text(address), name = Text(serverName)) Check(moorline_connect(Handle, where, name, &connection));
            return connection;
        }

        /// <summary>The same for a name, which is looked up on another thread. It races IPv6, IPv4 and TCP.</summary>
        public Connection ConnectHost(string host, ushort port)
        {
            Connection connection;
            fixed (byte* name = Text(host)) Check(moorline_connect_host(Handle, name, port, &connection));
            return connection;
        }

        /// <summary>Dials the first "host:port" that works, and the next whenever it fails. Each connection comes in a Connected event.</summary>
        public Failover ConnectAny(string[] addresses, string serverName = null)
        {
            Failover failover;
            fixed (byte* where = List(addresses), name = Optional(serverName))
                Check(moorline_connect_any(Handle, where, name, &failover));
            return failover;
        }

        /// <summary>Call it until it returns false in each frame, and with HostThread again after the frame's sends.</summary>
        public bool Poll(out QuicEvent next)
        {
            fixed (QuicEvent* place = &next) return Check(moorline_client_poll_sized(Handle, place, (UIntPtr)sizeof(QuicEvent))) == Status.Ok;
        }

        /// <summary>Gives all connections these networks, best first. Call it again whenever the system's list changes.</summary>
        public void SetNetworks(params QuicNetwork[] networks)
        {
            if (networks == null) throw new ArgumentNullException(nameof(networks));
            fixed (QuicNetwork* first = networks) Check(moorline_client_set_networks(Handle, first, (UIntPtr)networks.Length));
        }

        /// <summary>Moves every connection to a new socket, as after a change of network. The address has a port, such as "192.0.2.7:0".</summary>
        public void Rebind(string address = null)
        {
            fixed (byte* where = Optional(address)) Check(moorline_client_rebind(Handle, where));
        }

        /// <summary>The same, with a bound UDP socket of yours. It is duplicated.</summary>
        public void Rebind(IntPtr socket) => Check(moorline_client_rebind_socket(Handle, (ulong)socket));

        /// <summary>Ends its connections and sessions at once, and frees them.</summary>
        public void Dispose() => moorline_client_free(Handle);
    }

    public partial struct Failover : IDisposable
    {
        public readonly ulong Handle;

        /// <summary>Replaces the list, as for a new match. The connection in use stays.</summary>
        public unsafe void SetAddresses(string[] addresses, string serverName = null)
        {
            fixed (byte* where = List(addresses), name = Optional(serverName))
                Check(moorline_failover_set_addresses(Handle, where, name));
        }

        /// <summary>Ends the dialling, and not the connections.</summary>
        public void Dispose() => moorline_failover_free(Handle);
    }

    public unsafe partial struct Connection : IDisposable
    {
        public readonly ulong Handle;

        /// <summary>WouldBlock means that the peer allows no more streams yet.</summary>
        public Status OpenStream(out QuicStream stream, bool bidirectional = true)
        {
            stream = default(QuicStream);
            fixed (QuicStream* place = &stream) return Check(moorline_stream_open(Handle, bidirectional ? (byte)1 : (byte)0, place));
        }

        public Status SendDatagram(byte[] data, int offset, int count, uint expiresMs = 0, uint replaces = 0, ulong reportAs = 0)
        {
            fixed (byte* start = data)
                return Check(moorline_datagram_send(Handle, start + offset, Length(data, offset, count), expiresMs, replaces, reportAs));
        }

        public Status ReceiveDatagram(byte[] buffer, int offset, int count, out int length)
        {
            UIntPtr copied;
            Status status;
            fixed (byte* start = buffer) status = Check(moorline_datagram_recv(Handle, start + offset, Length(buffer, offset, count), &copied));
            length = (int)copied;
            return status;
        }

        /// <summary>How often an idle connection makes itself heard. It starts at a third of the idle timeout. Zero is never.</summary>
        public Status SetKeepAlive(TimeSpan interval) =>
            Check(moorline_connection_set_keep_alive(Handle, Milliseconds(interval, nameof(interval))));

        /// <summary>Has it leave a dead route quickly. The silence is the server's tick period plus 15 ms, and zero ends the watch.</summary>
        public Status SetWatch(TimeSpan silence, bool keepsRadioAwake) =>
            Check(moorline_connection_set_watch(Handle, Milliseconds(silence, nameof(silence)), keepsRadioAwake ? (byte)1 : (byte)0));

        /// <summary>Whether it may move to a metered network. At first it may not.</summary>
        public Status AllowMetered(bool allow) => Check(moorline_connection_allow_metered(Handle, allow ? (byte)1 : (byte)0));

        /// <summary>All zeros until the Connected event.</summary>
        public Stats Stats
        {
            get
            {
                var stats = new Stats { Size = (uint)sizeof(Stats) };
                Check(moorline_connection_stats(Handle, &stats));
                return stats;
            }
        }

        /// <summary>If graceful, first delivers all that was sent. The Closed event says whether it did.</summary>
        public void Close(ulong code = 0, string reason = null, bool graceful = true)
        {
            fixed (byte* why = Text(reason?.Replace('\0', ' ')))
                Check(moorline_connection_close(Handle, graceful ? (byte)1 : (byte)0, code, why));
        }

        /// <summary>Frees it and its streams.</summary>
        public void Dispose() => moorline_connection_free(Handle);
    }

    public unsafe partial struct QuicStream : IDisposable
    {
        public readonly ulong Handle;

        /// <summary>Takes as much as can leave promptly. After WouldBlock a Writable event follows.</summary>
        public Status Send(byte[] data, int offset, int count, out int taken)
        {
            UIntPtr copied;
            Status status;
            fixed (byte* start = data) status = Check(moorline_stream_send(Handle, start + offset, Length(data, offset, count), &copied));
            taken = (int)copied;
            return status;
        }

        /// <summary>Takes it all. If over 256 KiB come to wait beside the largest message, the stream is reset.</summary>
        public Status Post(byte[] data, int offset, int count)
        {
            fixed (byte* start = data) return Check(moorline_stream_post(Handle, start + offset, Length(data, offset, count)));
        }

        /// <summary>Call it until it says something other than Ok. Only WouldBlock asks for another Readable event.</summary>
        public Status Receive(byte[] buffer, int offset, int count, out int length)
        {
            UIntPtr copied;
            Status status;
            fixed (byte* start = buffer) status = Check(moorline_stream_recv(Handle, start + offset, Length(buffer, offset, count), &copied));
            length = (int)copied;
            return status;
        }

        /// <summary>If the stream then fails, a SendFailed or a Closed event says so.</summary>
        public Status Finish() => Check(moorline_stream_finish(Handle));

        public Status Reset(ulong code) => Check(moorline_stream_reset(Handle, code));

        public Status Stop(ulong code) => Check(moorline_stream_stop(Handle, code));

        /// <summary>Reads the rest to nowhere. Unlike <see cref="Stop"/>, it lets the peer send on.</summary>
        public Status Discard() => Check(moorline_stream_discard(Handle));

        public Status SetPriority(int priority) => Check(moorline_stream_set_priority(Handle, priority));

        /// <summary>A finished sending half is still delivered, and an unfinished one is reset.</summary>
        public void Dispose() => moorline_stream_free(Handle);
    }
}
