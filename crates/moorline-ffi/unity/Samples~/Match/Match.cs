// Two players meet in a room of `moorline gateway`, and talk through a change of network. Every message is checked.
// Then one times an echo. In a game, Player.HandleEvents belongs in Update.
//
//     mono Match.exe ADDRESS CERT.pem
using System;
using System.Diagnostics;
using System.Threading;
using Moorline;

sealed class Player
{
    public Client Client;
    public Connection Connection;
    public QuicStream Room;
    public bool IsConnected, HasJoined, HasMoved, IsClosed;
    public int Heard;
    readonly byte[] partial = new byte[4];
    int partialLength;

    public void HandleEvents()
    {
        QuicEvent next;
        while (Client.Poll(out next))
        {
            if (next.Kind == EventKind.Connected) IsConnected = true;
            if (next.Kind == EventKind.PathChanged) HasMoved = true;
            if (next.Kind == EventKind.Readable && next.Stream == Room) ReadRoom();
            if (next.Kind == EventKind.Closed) IsClosed = Match.Check(next.Status) == Status.Ok;
        }
    }

    // A room message is a big-endian 16-bit length and that many bytes. The first is empty, and confirms the join.
    void ReadRoom()
    {
        for (;;)
        {
            int wanted = HasJoined ? 4 : 2, length;
            var status = Room.Receive(partial, partialLength, wanted - partialLength, out length);
            if (status == Status.Closed || Match.Check(status) != Status.Ok) return;
            if ((partialLength += length) < wanted) continue;
            if (HasJoined) Match.Expect((partial[2] << 8 | partial[3]) == Heard++, "a message is wrong or out of order");
            HasJoined = true;
            partialLength = 0;
        }
    }
}

static class Match
{
    const int Frames = 200, Echoes = 1000;
    static readonly Player[] Players = { new Player(), new Player() };
    static readonly Stopwatch Clock = Stopwatch.StartNew();

    public static void Expect(bool holds, string problem)
    {
        if (!holds) throw new Exception(problem);
    }

    public static Status Check(Status status)
    {
        if (status < 0) throw new Exception(Library.LastError);
        return status;
    }

    static void NextFrame()
    {
        Expect(Clock.Elapsed.TotalSeconds < 60, "the match is stuck");
        Thread.Sleep(5);
        foreach (var player in Players) player.HandleEvents();
    }

    static void Await(Predicate<Player> condition)
    {
        while (!Array.TrueForAll(Players, condition)) NextFrame();
    }

    static double MedianEchoUs(Player player)
    {
        QuicStream echo;
        Check(player.Connection.OpenStream(out echo));
        Check(echo.Post(new[] { (byte)'E' }, 0, 1));
        byte[] sent = new byte[64], back = new byte[64];
        var times = new long[Echoes];
        long allocated = 0;
        for (int index = 0; index < Echoes; index++)
        {
            // The first echo compiles the code.
            if (index == 1) allocated = GC.GetAllocatedBytesForCurrentThread();
            for (int at = 0; at < sent.Length; at++) sent[at] = (byte)index;
            long started = Clock.ElapsedTicks;
            Check(echo.Post(sent, 0, sent.Length));
            for (int have = 0, length; have < back.Length; have += length)
            {
                Expect(Clock.Elapsed.TotalSeconds < 120, "an echo is stuck");
                player.HandleEvents();
                Check(echo.Receive(back, have, back.Length - have, out length));
            }
            times[index] = Clock.ElapsedTicks - started;
            for (int at = 0; at < sent.Length; at++) Expect(back[at] == sent[at], "an echo is wrong");
        }
        Expect(GC.GetAllocatedBytesForCurrentThread() == allocated, "messages allocate");
        Check(echo.Finish());
        Array.Sort(times);
        return times[Echoes / 2] * 1e6 / Stopwatch.Frequency;
    }

    static void Main(string[] arguments)
    {
        var settings = new Settings { Alpn = "harbor/1", TrustPem = System.IO.File.ReadAllText(arguments[1]) };
        foreach (var player in Players)
        {
            player.Client = Client.Create(settings);
            player.Connection = player.Client.Connect(arguments[0], "localhost");
        }
        Await(player => player.IsConnected);

        byte[] join = { (byte)'R', 0, 0, 0, 0, 0, 0, 0, 43 }, message = { 0, 2, 0, 0 };
        foreach (var player in Players)
        {
            Check(player.Connection.OpenStream(out player.Room));
            Check(player.Room.Post(join, 0, join.Length));
        }
        Await(player => player.HasJoined);

        for (int frame = 0; frame < Frames; frame++)
        {
            message[2] = (byte)(frame >> 8);
            message[3] = (byte)frame;
            foreach (var player in Players) Check(player.Room.Post(message, 0, message.Length));
            if (frame == Frames / 2) Players[0].Client.Rebind();
            NextFrame();
        }
        Await(player => player.Heard == Frames && Players[0].HasMoved);

        Console.WriteLine($"C#: {Frames} messages each way, and an echo in {MedianEchoUs(Players[0]):F1} us");
        foreach (var player in Players) player.Connection.Close();
        Await(player => player.IsClosed);
        Library.Shutdown();
    }
}
