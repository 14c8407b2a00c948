// Dials a name where UDP is blocked: in vain without TCP, and then through a ferry.
using System;
using System.IO;
using System.Threading;
using Moorline;

static class Blocked
{
    static void Expect(bool holds, string problem)
    {
        if (!holds) throw new Exception($"{problem}: {Library.LastError}");
    }

    static QuicEvent Await(Client client, EventKind kind)
    {
        QuicEvent next;
        while (!client.Poll(out next) || next.Kind != kind) Thread.Sleep(1);
        return next;
    }

    static void Main()
    {
        var settings = new Settings { Alpn = "harbor/1", TrustPem = File.ReadAllText("cert.pem") };
        settings.FailoverDialTimeout = TimeSpan.FromMilliseconds(500);
        using (var client = Client.Create(settings))
        {
            var failover = client.ConnectAny(new[] { "missing.test:4434" });
            Await(client, EventKind.DialFailed);
            Expect(Library.LastError.Contains("cannot resolve missing.test"), "the name is not blamed");
            failover.SetAddresses(new[] { "game.test:4434" });
            while (Await(client, EventKind.DialFailed).Status != Status.TimedOut) continue;
        }
        settings.TcpPort = 8443;
        foreach (var hostThread in new[] { false, true })
        {
            settings.HostThread = hostThread;
            var client = Client.Create(settings);
            client.SetNetworks(new QuicNetwork(1, false));
            var connection = client.ConnectHost("game.test", 4434);
            var connected = Await(client, EventKind.Connected);
            Expect(connected.IsTcp == 1 && connected.Network == 1 && connection.Stats.IsTcp == 1, "the route is wrong");
            Expect(connection.SetWatch(TimeSpan.FromMilliseconds(65), true) == Status.Ok, "no watch");
            Expect(connection.AllowMetered(true) == Status.Ok, "no metered networks");
            QuicStream stream;
            byte[] bytes = { (byte)'E', 42 };
            int length;
            connection.OpenStream(out stream);
            stream.Post(bytes, 0, 2);
            Await(client, EventKind.Readable).Stream.Receive(bytes, 0, 2, out length);
            Expect(length == 1 && bytes[0] == 42, "the echo is wrong");
            Library.Shutdown();
        }
    }
}
