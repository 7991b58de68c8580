# Slow links without root

**The problem.** Every figure that we claim is at 80 ms and 100 Mbit/s between nations, and several promises are about
cuts. Both must act on real connections, with no root, so `tc` and network namespaces are out.

**Toxiproxy.** The first plan names it, so we read v2.11.0 first. We didn't run it. Three things don't fit:

- A proxy has one upstream. The reference size would need one for each nation and each foreign replica or station, which
  is 486 listeners, and every nation would need its own addresses for everyone else.
- Its bandwidth cap is for each connection. A link's cap must be shared, or a nation that catches up over twenty
  connections gets twenty times the cable, and the 10 s promise is tested against nothing.
- Its silent cut throws bytes away and closes the connection on healing, and connects still succeed meanwhile. After a
  short cut of a real cable, TCP delivers everything.

**What we did.** One HTTP CONNECT proxy a nation, inside the launcher. Bytes are stamped with their arrival time when
they are read, so a hundred writes in flight cost one delay. Each direction between two nations has one queue, in which
a connection books only 4 ms ahead. So an urgent write gets in between the writes of a bulk transfer. A silent cut
stalls bytes, connects and closes alike. A connect costs a round trip.

**Measured** on real sockets (`go test -bench . ./internal/lab/links`), on a shared 32-core machine:

| asked for | got |
|---|---|
| an 80 ms round trip | 81.1 ms on average, 83.0 at worst, in 58 |
| 25 MB at 100 Mbit/s and 80 ms, ideally 2.04 s | 2.05 s |

**Where it is kinder than a cable.** There is no loss or slow start. Fair turns are better than a router's one long
queue. Stalled bytes flow the moment a cut heals, whereas TCP would wait for its next retransmission. And a one-way cut
leaves the other way flowing on open connections, whereas TCP would soon stall for want of acknowledgments.

**Noticing silence.** We meant to use gRPC's keepalives. Its client won't ping more often than every 10 s, which is the
whole time that partners have to catch up. The server may ping every second, but does so only when it hears nothing,
so a client that only sends would never hear from it. So `wire` watches its own reads. After 2.5 s of silence it calls a
method that no server has, and the refusal is the sign of life. After 5 s it closes the connection and dials again.
