// The twin of room_time.rs.
//
//     mono RoomTime.exe ADDRESS CERT.pem
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using Moorline;
using Moorline.Rooms;

static class RoomTime
{
    static readonly byte[] sent = new byte[Room.MessageMax], heard = new byte[Room.MessageMax];
    static RoomEvent next;

    // So that the comparison costs what it does in the twins.
    [DllImport("libc")] static extern int memcmp(byte[] one, byte[] other, IntPtr length);

    static double NowUs => Stopwatch.GetTimestamp() * 1e6 / Stopwatch.Frequency;

    static Status Check(Status status)
    {
        if (status < 0) throw new Exception(Library.LastError);
        return status;
    }

    static double Median(List<double> times)
    {
        times.Sort();
        return times[times.Count / 2];
    }

    static void Await(Room room, RoomEventKind kind)
    {
        while (Check(room.Receive(out next, heard)) != Status.Ok || next.Kind != kind) Check(next.Status);
    }

    static Room Join(string[] arguments, string player)
    {
        var client = Client.Create(new Settings { Alpn = "harbor/1", TrustPem = File.ReadAllText(arguments[1]) });
        var login = new SessionSettings { Token = Encoding.UTF8.GetBytes(player), ServerName = "localhost" };
        Room room;
        Check(Session.Create(client, new[] { arguments[0] }, login).Join((ulong)Process.GetCurrentProcess().Id, out room));
        Await(room, RoomEventKind.Entered);
        return room;
    }

    static void Play(Room ada, Room bo, int rounds, int count, int size, int restMs)
    {
        List<double> publishing = new List<double>(), arriving = new List<double>(), reading = new List<double>();
        for (var round = 0; round < 2 * rounds; round++)
        {
            for (var index = 0; index < size; index++) sent[index] = (byte)round;
            var started = NowUs;
            ulong ticket;
            for (var index = 0; index < count; index++) Check(ada.Publish(sent, 0, size, out ticket));
            publishing.Add((NowUs - started) / count);
            if (round % 2 == 1)
            {
                Thread.Sleep(restMs);
                started = NowUs;
            }
            for (var index = 0; index < count; index++)
            {
                Await(bo, RoomEventKind.Message);
                if (next.Length != size || memcmp(sent, heard, (IntPtr)size) != 0) throw new Exception("a message is wrong");
            }
            if (round % 2 == 1) reading.Add((NowUs - started) / count);
            else arriving.Add(NowUs - started);
            ada.Hurry();
            Thread.Sleep(restMs);
            while (ada.Receive(out next, heard) == Status.Ok) continue;
        }
        Console.WriteLine($"C# {count} x {size} bytes: heard in {Median(arriving):F1} us, " +
                          $"{Median(publishing):F3} to publish one, {Median(reading):F3} to read one");
    }

    static void Main(string[] arguments)
    {
        Room ada = Join(arguments, "Ada"), bo = Join(arguments, "Bo");
        Play(ada, bo, 500, 1, 64, 1);
        Play(ada, bo, 10, 500, 64, 300);
        Play(ada, bo, 12, 1, 60000, 300);
        Library.Shutdown();
    }
}
