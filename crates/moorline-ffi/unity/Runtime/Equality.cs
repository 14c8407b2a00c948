// Handles compare by their numbers, and key a dictionary without boxing.
using System;

namespace Moorline
{
    partial struct Client : IEquatable<Client>
    {
        public bool Equals(Client other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Client && Equals((Client)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Client one, Client other) => one.Equals(other);
        public static bool operator !=(Client one, Client other) => !one.Equals(other);
    }

    partial struct Failover : IEquatable<Failover>
    {
        public bool Equals(Failover other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Failover && Equals((Failover)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Failover one, Failover other) => one.Equals(other);
        public static bool operator !=(Failover one, Failover other) => !one.Equals(other);
    }

    partial struct Connection : IEquatable<Connection>
    {
        public bool Equals(Connection other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Connection && Equals((Connection)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Connection one, Connection other) => one.Equals(other);
        public static bool operator !=(Connection one, Connection other) => !one.Equals(other);
    }

    partial struct QuicStream : IEquatable<QuicStream>
    {
        public bool Equals(QuicStream other) => Handle == other.Handle;
        public override bool Equals(object other) => other is QuicStream && Equals((QuicStream)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(QuicStream one, QuicStream other) => one.Equals(other);
        public static bool operator !=(QuicStream one, QuicStream other) => !one.Equals(other);
    }
}

namespace Moorline.Rooms
{
    partial struct Session : IEquatable<Session>
    {
        public bool Equals(Session other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Session && Equals((Session)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Session one, Session other) => one.Equals(other);
        public static bool operator !=(Session one, Session other) => !one.Equals(other);
    }

    partial struct Room : IEquatable<Room>
    {
        public bool Equals(Room other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Room && Equals((Room)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Room one, Room other) => one.Equals(other);
        public static bool operator !=(Room one, Room other) => !one.Equals(other);
    }

    partial struct Request : IEquatable<Request>
    {
        public bool Equals(Request other) => Handle == other.Handle;
        public override bool Equals(object other) => other is Request && Equals((Request)other);
        public override int GetHashCode() => Handle.GetHashCode();
        public static bool operator ==(Request one, Request other) => one.Equals(other);
        public static bool operator !=(Request one, Request other) => !one.Equals(other);
    }
}
