// Prints C that compiles only if the package's values, structures and functions are those of moorline.h.
using System;
using System.Runtime.InteropServices;
using System.Reflection;
using System.Text.RegularExpressions;
using Moorline;
using Moorline.Rooms;

static class Layouts
{
    static string Snake(string name) => Regex.Replace(name, "(?<=.)[A-Z]", "_$0").ToLowerInvariant();

    static void Assert(string left, object right) => Console.WriteLine($"_Static_assert({left} == {right}, \"{left}\");");

    static void Main()
    {
        Console.WriteLine("#include \"moorline.h\"");
        foreach (var type in new[] { typeof(Status), typeof(EventKind), typeof(RoomEventKind), typeof(Fate), typeof(Gap) })
            foreach (var value in Enum.GetValues(type))
                Assert(Snake($"Moorline{type.Name}{value}").ToUpperInvariant(), (int)value);
        foreach (var type in new[] { typeof(QuicEvent), typeof(QuicNetwork), typeof(Stats), typeof(Config),
                     typeof(SessionConfig), typeof(RoomConfig), typeof(RoomEvent), typeof(Position) })
        {
            var name = "Moorline" + type.Name.Replace("Quic", "");
            Assert($"sizeof({name})", Marshal.SizeOf(type));
            foreach (var field in type.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic))
                Assert($"offsetof({name}, {Snake(field.Name)})", Marshal.OffsetOf(type, field.Name));
        }
        // A call with the package's number of arguments must be a valid one.
        Console.WriteLine("void calls(void) {");
        foreach (var function in typeof(Native).GetMethods())
            if (function.Name.StartsWith("moorline_"))
                Console.WriteLine($"{function.Name}({string.Join(", ", Array.ConvertAll(function.GetParameters(), _ => "0"))});");
        Console.WriteLine("}");
    }
}
