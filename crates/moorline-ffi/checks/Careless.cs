// Settings as Unity's inspector leaves them, bad input, and handles that are disposed at awkward moments.
using System;
using System.IO;
using System.Threading;
using Moorline;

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
            client.Dispose();
            foreach (var handle in new IDisposable[] { stream, connected.Connection, failover, client }) handle.Dispose();
        }
        Library.Shutdown();
    }
}
