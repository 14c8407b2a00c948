// The functions of moorline.h. Every argument is blittable and nothing calls back, as IL2CPP needs.
using System;
using System.Runtime.InteropServices;
using System.Text;
using Moorline.Rooms;

namespace Moorline
{
    internal static unsafe class Native
    {
#if UNITY_IOS && !UNITY_EDITOR
        const string Name = "__Internal";
#else
        const string Name = "moorline_ffi";
#endif
        const CallingConvention C = CallingConvention.Cdecl;

        [DllImport(Name, CallingConvention = C)] public static extern IntPtr moorline_last_error();
        [DllImport(Name, CallingConvention = C)] public static extern ulong moorline_last_code();
        [DllImport(Name, CallingConvention = C)] public static extern IntPtr moorline_last_reason();
        [DllImport(Name, CallingConvention = C)] public static extern void moorline_shutdown();
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_new(Config* config, Client* client);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_poll_sized(ulong client, QuicEvent* next, UIntPtr size);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_set_networks(ulong client, QuicNetwork* networks, UIntPtr count);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_rebind(ulong client, byte* address);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_rebind_socket(ulong client, ulong socket);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_client_free(ulong client);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connect(ulong client, byte* address, byte* serverName, Connection* connection);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connect_host(ulong client, byte* host, ushort port, Connection* connection);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connect_any(ulong client, byte* addresses, byte* serverName, Failover* failover);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_failover_set_addresses(ulong failover, byte* addresses, byte* serverName);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_failover_free(ulong failover);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_set_keep_alive(ulong connection, uint intervalMs);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_set_watch(ulong connection, uint silenceMs, byte keepsRadioAwake);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_allow_metered(ulong connection, byte allow);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_close(ulong connection, byte graceful, ulong code, byte* reason);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_stats(ulong connection, Stats* stats);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_connection_free(ulong connection);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_datagram_send(ulong connection, byte* data, UIntPtr length, uint expiresMs, uint replaces, ulong reportAs);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_datagram_recv(ulong connection, byte* buffer, UIntPtr capacity, UIntPtr* length);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_open(ulong connection, byte bidirectional, QuicStream* stream);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_send(ulong stream, byte* data, UIntPtr length, UIntPtr* taken);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_post(ulong stream, byte* data, UIntPtr length);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_recv(ulong stream, byte* buffer, UIntPtr capacity, UIntPtr* length);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_finish(ulong stream);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_reset(ulong stream, ulong code);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_stop(ulong stream, ulong code);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_discard(ulong stream);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_set_priority(ulong stream, int priority);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_stream_free(ulong stream);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_new(ulong client, byte* addresses, byte* serverName, SessionConfig* config, Session* session);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_log_in(ulong session, byte* token, UIntPtr length);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_set_addresses(ulong session, byte* addresses, byte* serverName);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_last_failure(ulong session);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_hurry(ulong session);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_close(ulong session, byte graceful);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_session_free(ulong session);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_join(ulong session, ulong number, RoomConfig* config, Room* room);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_publish(ulong room, byte* data, UIntPtr length, uint lifetimeMs, ulong* ticket);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_recv(ulong room, RoomEvent* next, byte* buffer, UIntPtr capacity);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_hurry(ulong room);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_leave(ulong room);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_room_free(ulong room);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_request_send(ulong session, byte* data, UIntPtr length, Request* request);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_request_id(ulong request, ulong* instance, ulong* number);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_request_answer(ulong request, byte* buffer, UIntPtr capacity, UIntPtr* length);
        [DllImport(Name, CallingConvention = C)] public static extern Status moorline_request_free(ulong request);

        public static Status Check(Status status)
        {
            if (status <= Status.BadHandle && status >= Status.Internal) throw new MoorlineException(status);
            return status;
        }

        /// <summary>For a call that only misuse can fail.</summary>
        public static Status Require(Status status)
        {
            if (status < Status.Ok) throw new MoorlineException(status);
            return status;
        }

        public static byte[] List(string[] addresses)
        {
            if (addresses == null) throw new ArgumentNullException(nameof(addresses));
            return Text(string.Join(",", addresses));
        }

        public static uint Limit(int count, string name)
        {
            if (count < 0) throw new ArgumentOutOfRangeException(name);
            return (uint)count;
        }

        public static byte[] Text(string text)
        {
            if (text == null) return null;
            // C would end it there, and dial another name than the one that the game has checked.
            if (text.IndexOf('\0') >= 0) throw new ArgumentException("a text must not hold a NUL");
            return Encoding.UTF8.GetBytes(text + "\0");
        }

        /// <summary>Unity stores a string that is not set as an empty one.</summary>
        public static byte[] Optional(string text) => text == "" ? null : Text(text);

        /// <summary>Rounds up, since zero has a meaning of its own.</summary>
        public static uint Milliseconds(TimeSpan span, string name)
        {
            if (span < TimeSpan.Zero || span.TotalMilliseconds > uint.MaxValue) throw new ArgumentOutOfRangeException(name);
            return (uint)((span.Ticks + TimeSpan.TicksPerMillisecond - 1) / TimeSpan.TicksPerMillisecond);
        }

        /// <summary>The length of a part of an array, which must lie within it.</summary>
        public static UIntPtr Length(byte[] array, int offset, int count) =>
            (UIntPtr)new ArraySegment<byte>(array, offset, count).Count;
    }
}
