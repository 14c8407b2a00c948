// Sessions, rooms and requests. They have a namespace of their own, since many games have types of these names.
using System;
using static Moorline.Native;

namespace Moorline.Rooms
{
    /// <summary>A player's tie to whichever gateway works. Its events come from its client's Poll.</summary>
    public unsafe partial struct Session : IDisposable
    {
        public readonly ulong Handle;

        /// <summary>Dials the first "host:port" that works, and logs in and joins again after each loss. Nothing need wait for that.</summary>
        public static Session Create(Client client, string[] addresses, SessionSettings settings = null)
        {
            settings = settings ?? new SessionSettings();
            // An empty array is pinned as null, which would mean no token.
            fixed (byte* token = settings.Token?.Length == 0 ? new byte[1] : settings.Token)
            fixed (byte* where = List(addresses), name = Optional(settings.ServerName))
            {
                var config = new SessionConfig
                {
                    Size = (uint)sizeof(SessionConfig),
                    GivesConnections = settings.GivesConnections ? 1u : 0,
                    Token = token,
                    TokenLength = (UIntPtr)(settings.Token?.Length ?? 0),
                    PatienceMs = Milliseconds(settings.Patience, nameof(settings.Patience)),
                    CloseTimeoutMs = Milliseconds(settings.CloseTimeout, nameof(settings.CloseTimeout)),
                    RoomsMax = Limit(settings.RoomsMax, nameof(settings.RoomsMax)),
                    RequestsMax = Limit(settings.RequestsMax, nameof(settings.RequestsMax)),
                };
                Session session;
                Require(moorline_session_new(client.Handle, where, name, &config, &session));
                return session;
            }
        }

        /// <summary>Answers TokenWanted, in that frame or a later one. False if no connection waits for a token now.</summary>
        public bool LogIn(byte[] token)
        {
            if (token == null) throw new ArgumentNullException(nameof(token));
            fixed (byte* start = token) return Require(moorline_session_log_in(Handle, start, (UIntPtr)token.Length)) == Status.Ok;
        }

        /// <summary>The room takes messages at once, and its Entered or Ended says how the join went. It fails if the session has ended.</summary>
        public Status Join(ulong number, out Room room, RoomSettings settings = null)
        {
            settings = settings ?? new RoomSettings();
            var config = new RoomConfig
            {
                Size = (uint)sizeof(RoomConfig),
                History = settings.History ? 1u : 0,
                From = settings.From,
                OutboxMax = Limit(settings.OutboxMax, nameof(settings.OutboxMax)),
                InboxMax = Limit(settings.InboxMax, nameof(settings.InboxMax)),
                ConfirmWithinMs = Milliseconds(settings.ConfirmWithin.GetValueOrDefault(), nameof(settings.ConfirmWithin)),
                ConfirmsAtOnce = settings.ConfirmWithin == TimeSpan.Zero ? 1u : 0,
                ResumeAfterSilenceMs = Milliseconds(settings.ResumeAfterSilence, nameof(settings.ResumeAfterSilence)),
            };
            room = default(Room);
            fixed (Room* place = &room) return Check(moorline_room_join(Handle, number, &config, place));
        }

        /// <summary>Sends it again on each new connection, so the server may run it more than once. After Ok an Answered event follows.</summary>
        public Status Request(byte[] data, int offset, int count, out Request request)
        {
            request = default(Request);
            fixed (byte* start = data)
            fixed (Request* place = &request)
                return Check(moorline_request_send(Handle, start + offset, Length(data, offset, count), place));
        }

        /// <summary>Replaces the list of gateways, as for a new match. The connection in use stays.</summary>
        public void SetAddresses(string[] addresses, string serverName = null)
        {
            fixed (byte* where = List(addresses), name = Optional(serverName)) Check(moorline_session_set_addresses(Handle, where, name));
        }

        /// <summary>Why it is not logged in, with the gateway in Library.LastError. Ok if nothing has failed since a login passed.</summary>
        public Status LastFailure()
        {
            var status = moorline_session_last_failure(Handle);
            // A name that has no address is no misuse.
            return status == Status.BadHandle ? Check(status) : status;
        }

        /// <summary>Hurries each of its rooms. Call it in OnApplicationPause.</summary>
        public void Hurry() => Check(moorline_session_hurry(Handle));

        /// <summary>If graceful, leaves every room, and waits for all fates and answers. SessionEnded is Ok only if all is accounted for.</summary>
        public void Close(bool graceful = true) => Check(moorline_session_close(Handle, graceful ? (byte)1 : (byte)0));

        /// <summary>Frees it, and its rooms, requests and connections. If it is still open, it closes in the background, with its last token, and nobody is told how that went. So Close it first.</summary>
        public void Dispose() => moorline_session_free(Handle);
    }

    public unsafe partial struct Room : IDisposable
    {
        /// <summary>The longest message, request or token.</summary>
        public const int MessageMax = 64 << 10;

        public readonly ulong Handle;

        /// <summary>Ok promises a Fate with this ticket. Otherwise it was not taken: after Full, read the room and try again. A lifetime makes it brief.</summary>
        public Status Publish(byte[] data, int offset, int count, out ulong ticket, uint lifetimeMs = 0)
        {
            ticket = 0;
            fixed (byte* start = data)
            fixed (ulong* place = &ticket)
                return Check(moorline_room_publish(Handle, start + offset, Length(data, offset, count), lifetimeMs, place));
        }

        /// <summary>Call it until it says something other than Ok. Only WouldBlock asks for another RoomReadable. A message that is TooLarge for the buffer stays the next.</summary>
        public Status Receive(out RoomEvent next, byte[] buffer)
        {
            if (buffer == null) throw new ArgumentNullException(nameof(buffer));
            fixed (byte* start = buffer)
            fixed (RoomEvent* place = &next)
            {
                place->Size = (uint)sizeof(RoomEvent);
                var status = moorline_room_recv(Handle, place, start, (UIntPtr)buffer.Length);
                // Clearing an event takes Mono a quarter of the call, so only one that was not filled is cleared.
                if (status != Status.Ok && status != Status.TooLarge) *place = default(RoomEvent);
                return Check(status);
            }
        }

        /// <summary>Asks for the fates of all messages so far, which may otherwise wait 10 s.</summary>
        public void Hurry() => Check(moorline_room_hurry(Handle));

        /// <summary>Leaves after all that was published. Ended follows their fates.</summary>
        public void Leave() => Check(moorline_room_leave(Handle));

        /// <summary>If it has not ended, it leaves.</summary>
        public void Dispose() => moorline_room_free(Handle);
    }

    public unsafe partial struct Request : IDisposable
    {
        public readonly ulong Handle;

        /// <summary>With the player, these two are its ID on the server.</summary>
        public void GetId(out ulong instance, out ulong number)
        {
            fixed (ulong* first = &instance, second = &number) Check(moorline_request_id(Handle, first, second));
        }

        /// <summary>WouldBlock until there is one. The length is set also if that is TooLarge for the buffer.</summary>
        public Status Answer(byte[] buffer, int offset, int count, out int length)
        {
            UIntPtr copied;
            Status status;
            fixed (byte* start = buffer) status = moorline_request_answer(Handle, start + offset, Length(buffer, offset, count), &copied);
            length = (int)copied;
            return Check(status);
        }

        /// <summary>The same in a new array, which is null unless the status is Ok.</summary>
        public Status Answer(out byte[] answer)
        {
            int length;
            var buffer = new byte[1];
            var status = Answer(buffer, 0, 1, out length);
            if (status == Status.TooLarge) status = Answer(buffer = new byte[length], 0, length, out length);
            Array.Resize(ref buffer, length);
            answer = status == Status.Ok ? buffer : null;
            return status;
        }

        /// <summary>If it has no answer yet, this ends the repeats, and the server may have run it or not.</summary>
        public void Dispose() => moorline_request_free(Handle);
    }
}
