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
