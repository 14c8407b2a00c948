// Settings as Unity's inspector leaves them, bad input, and handles that are disposed at awkward moments.
using System;
using System.IO;
using System.Threading;
using Moorline;
using Moorline.Rooms;

static class Careless
{
    static void Expect(bool holds, string problem)
    {
        if (!holds) throw new Exception($"{problem}: {Library.LastError}");
    }

    static void Throws<T>(string words, Action call) where T : Exception
    {
        try { call(); }
        catch (T error) when (error.Message.Contains(words)) { return; }
        throw new Exception($"nothing was said of {words}");
    }

    static QuicEvent Await(Client client, EventKind kind)
    {
        QuicEvent next;
        while (!client.Poll(out next) || next.Kind != kind) Thread.Sleep(1);
        return next;
    }

    static void Sessions(Client client)
    {
        var gateways = new[] { "localhost:4433" };
        Throws<ArgumentNullException>("addresses", () => Session.Create(client, null));
        var denied = Session.Create(client, gateways, new SessionSettings { Token = new byte[0] });
        Expect(Await(client, EventKind.SessionEnded).Status == Status.LoginDenied, "an empty token has passed");
        Expect(Library.LastReason.StartsWith("the token is"), "the server's reason is lost");
        Room room;
        Expect(denied.Join(7, out room) == Status.LoginDenied, "an ended session has joined");

        var session = Session.Create(client, gateways, new SessionSettings { Token = new byte[] { 0xff, 0, 65 } });
        Throws<ArgumentOutOfRangeException>("OutboxMax", () => session.Join(7, out room, new RoomSettings { OutboxMax = -1 }));
        session.Join(7, out room);
        var buffer = new byte[Room.MessageMax + 1];
        ulong ticket;
        Throws<ArgumentException>("", () => room.Publish(buffer, 1, buffer.Length, out ticket));
        Expect(room.Publish(buffer, 0, buffer.Length, out ticket) == Status.TooLarge, "too much was taken");
        Expect(room.Publish(new byte[0], 0, 0, out ticket) == Status.Ok && ticket == 0, "an empty message was refused");
        Request request;
        session.Request(buffer, 0, 0, out request);
        Expect(Await(client, EventKind.Answered).Request == request, "another request was answered");
        byte[] answer;
        Expect(request.Answer(out answer) == Status.Ok && answer.Length == 0, "an empty answer is wrong");
        session.Close();
        Expect(Await(client, EventKind.SessionEnded).Status == Status.Ok, "the close has failed");
        Expect(room.Publish(buffer, 0, 1, out ticket) == Status.NotOpen, "a message was taken after the close");
        RoomEvent heard;
        var hasOwnName = false;
        while (room.Receive(out heard, buffer) == Status.Ok)
            hasOwnName |= heard.PlayerName == "\ufffd\0A" && heard.CopyPlayer(buffer) == 3 && buffer[0] == 0xff;
        Expect(hasOwnName, "a name that is not UTF-8 is lost");
        session.Dispose();
        Throws<MoorlineException>("freed", () => room.Hurry());
        foreach (var handle in new IDisposable[] { room, request, session, denied }) handle.Dispose();
    }

    static void Main()
    {
        Throws<ArgumentNullException>("settings", () => Client.Create(null));
        Throws<MoorlineException>("PEM", () => Client.Create(new Settings { PinnedPem = "" }));
        Throws<ArgumentOutOfRangeException>("IdleTimeout", () => Client.Create(new Settings { IdleTimeout = Timeout.InfiniteTimeSpan }));
        var settings = new Settings { Alpn = "harbor/1", TrustPem = File.ReadAllText("cert.pem"), PinnedPem = "", BindAddress = "" };
        foreach (var hostThread in new[] { false, true })
        {
            settings.HostThread = hostThread;
            var client = Client.Create(settings);
            Throws<ArgumentException>("NUL", () => client.ConnectHost("localhost\0.game.test", 4433));
            Throws<ArgumentNullException>("networks", () => client.SetNetworks(null));
            client.ConnectHost("localhost", 4433).Dispose();
            client.ConnectAny(new[] { "localhost:4433" }).Dispose();

            var failover = client.ConnectAny(new[] { "localhost:4433" }, "");
            var connected = Await(client, EventKind.Connected);
            Expect(connected.Value == failover.Handle, "a disposed dial has connected");
            QuicStream stream;
            Expect(connected.Connection.OpenStream(out stream) == Status.Ok, "no stream");
            connected.Connection.Dispose();
            Expect(Await(client, EventKind.FailoverEnded).Status == Status.Closed, "the failover has another cause");
            Throws<MoorlineException>("freed", () => stream.Finish());
            Sessions(client);
            client.Dispose();
            foreach (var handle in new IDisposable[] { stream, connected.Connection, failover, client }) handle.Dispose();
        }
        Library.Shutdown();
    }
}
