// The twin of puppet.c, on the package's public interface.
//
//     mono Puppet.exe CERT.pem [host-thread]
using System;
using System.IO;
using System.Text;
using Moorline;
using Moorline.Rooms;

static class Puppet
{
    static Client client;
    static Session session;
    static Room room;
    static Connection connection;
    static byte[] token;

    static byte[] Bytes(string text) => Encoding.UTF8.GetBytes(text);

    static string Text(byte[] buffer, int length) => Encoding.UTF8.GetString(buffer, 0, length);

    static Status Check(Status status)
    {
        if (status < 0) throw new Exception(Library.LastError);
        return status;
    }

    // It starts small, to be told TooLarge.
    static void ReadRoom()
    {
        for (;;)
        {
            RoomEvent it;
            var buffer = new byte[16];
            var status = room.Receive(out it, buffer);
            if (status == Status.TooLarge) status = room.Receive(out it, buffer = new byte[it.Length]);
            if (Check(status) != Status.Ok) return;
            Console.WriteLine($"room {it.Kind:D} {it.Status:D} {it.Fate:D} {it.Gap:D} {it.Count} {it.Ticket} " +
                              $"{it.Position.Epoch}:{it.Position.Index} {it.PlayerName} {Text(buffer, it.Length)}");
        }
    }

    static void Handle(QuicEvent next)
    {
        var buffer = new byte[1500];
        int length;
        switch (next.Kind)
        {
            case EventKind.TokenWanted:
                next.Session.LogIn(token);
                break;
            case EventKind.LoggedIn:
                Console.WriteLine("logged_in");
                break;
            case EventKind.RoomReadable:
                if (next.Room == room) ReadRoom();
                break;
            case EventKind.Answered:
                using (next.Request) Check(next.Request.Answer(out buffer));
                Console.WriteLine("answer " + Text(buffer, buffer.Length));
                break;
            case EventKind.SessionEnded:
                Console.WriteLine($"session_ended {next.Status:D}");
                break;
            case EventKind.Connected:
                connection = next.Connection;
                break;
            case EventKind.Closed:
                next.Connection.Dispose();
                connection = default(Connection);
                break;
            case EventKind.Readable:
                while (next.Stream.Receive(buffer, 0, buffer.Length, out length) == Status.Ok)
                    Console.WriteLine("stream " + Text(buffer, length));
                break;
            case EventKind.DatagramReady:
                while (next.Connection.ReceiveDatagram(buffer, 0, buffer.Length, out length) == Status.Ok)
                    Console.WriteLine("datagram " + Text(buffer, length));
                break;
        }
    }

    static void Obey(string verb, string first, string second)
    {
        switch (verb)
        {
            case "session":
            case "patient_session":
                token = Bytes(second);
                var settings = verb == "session"
                    ? new SessionSettings { GivesConnections = true }
                    : new SessionSettings { Token = token, Patience = TimeSpan.FromMinutes(10) };
                settings.ServerName = "localhost";
                session = Session.Create(client, first.Split(','), settings);
                break;
            case "join":
                var at = second.Split(':');
                var from = at.Length == 2 ? new Position { Epoch = ulong.Parse(at[0]), Index = ulong.Parse(at[1]) } : default(Position);
                Check(session.Join(ulong.Parse(first), out room, new RoomSettings { History = second == "oldest", From = from }));
                break;
            case "publish":
                ulong ticket;
                var status = room.Publish(Bytes(second), 0, Bytes(second).Length, out ticket, uint.Parse(first));
                Console.WriteLine($"published {status:D} {ticket}");
                break;
            case "request":
                Request request;
                Check(session.Request(Bytes(first), 0, Bytes(first).Length, out request));
                break;
            case "raw":
                // The connection may have just ended, and the puppeteer asks again.
                QuicStream stream;
                if (connection == default(Connection) || connection.OpenStream(out stream) != Status.Ok) break;
                stream.Post(Bytes("Es"), 0, 2);
                stream.Finish();
                connection.SendDatagram(Bytes("d"), 0, 1);
                break;
            case "poll":
                QuicEvent next;
                while (client.Poll(out next)) Handle(next);
                break;
            case "hurry": room.Hurry(); break;
            case "suspend": session.Hurry(); break;
            case "leave": room.Leave(); break;
            case "rebind": client.Rebind(); break;
            case "close": session.Close(); break;
            case "addresses": session.SetAddresses(first.Split(','), "localhost"); break;
            case "abort": using (session) session.Close(graceful: false); break;
            default: throw new ArgumentException(verb);
        }
    }

    static void Main(string[] arguments)
    {
        var settings = new Settings { Alpn = "harbor/1", TrustPem = File.ReadAllText(arguments[0]), HostThread = arguments.Length > 1 };
        using (client = Client.Create(settings))
            for (string line; (line = Console.ReadLine()) != null; Console.WriteLine("."))
            {
                var words = (line + "  ").Split(' ');
                Obey(words[0], words[1], words[2]);
            }
    }
}
