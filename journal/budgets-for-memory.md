# Budgets for memory

**The problem.** A review filled a replica's memory in three ways, and looking for more of the kind we found two others. Each row is one
run on real processes, which start at about 50 MiB. A replica lets some 100 MiB of garbage gather before it collects any, so 170 is as good as unchanged.

| attack | resident MiB before | after |
|---|---|---|
| six calls of 16 MB with a station's key | 4,489 | 48 |
| a partner's keys: 200 callers repeat asks of 65,536 empty wants for 4 s | 777 | 441 |
| and then six repeat asks of 16 MB | 8,042 | no more |
| 60 MiB of deeds that wait for their funding, six satellites | 1,562 | 220 |
| the same after a restart | 1,533 | 164 |
| 400,000 tiny waiting deeds, 240 satellites | not run | 400, stopping at 281,600 |
| a read token asks for far hours' quota for 40 s | 803, in 8,684 requests | 177, in 47,653 |
| 16 batches of 690,000 empty orders | 646 | 111 |

The 441 was measured when a replica could have 32 asks open at once. It may now have eight streams of them.

## Callers
Each handler checked its caller, but gRPC decodes a unary call's message before the handler runs, and before any interceptor. So one table
now says who may call what, and the server wraps each method as it is registered.

We expected to set a size for each method. grpc-go has one limit for a whole server, and a codec sees a message only when all of it is in
memory. Siblings need megabytes for Raft, and with that limit a partner could park 16 MB in each open call. So a process runs one gRPC
server for each kind of caller, and does the TLS handshake itself to choose between them. The limit is thus by caller, not by method.

## Decoding
An empty nested message is two bytes, and decodes to over a hundred. A limit in proportion to the size gains little, since honest parts are
as small as four bytes. So a message may have 65,536 parts, and one too short to have more isn't even counted. Segments keep their own limits.

## Deeds
We set out to bound the deeds that wait. Three ways failed on paper.
- **Drop them beyond a limit.** After a long cut, honest logs arrive out of step and many honest deeds wait. Which were dropped would depend on
  timing, so books would disagree for good.
- **Pause a giver's log when too many of its deeds wait.** Honest logs can't deadlock so. But a liar can fund an honest nation's deeds with
  a gift that it hides from the others, and so have the honest log paused.
- **Leave them on disk.** Every arrival in the slot would read them all again.

They also miss the point: valid deeds of one joule take as much memory as waiting ones, and a giver may sign six million. So the budget is for
all of a giver's deeds in the book, by an estimate of their size in memory. A reader pauses the log of a giver that is over it, and drops nothing. An honest
giver stops drafting before that, so it is never paused, whatever waits. Only what was saved is loaded at a restart, so the bound holds then too.

A borrower could now use up its lender's budget. Equal parts would leave a pair of nations too few deeds in a crisis, when one borrows from all.
So a receiver may hold as much as is still unused, as in a network switch's shared buffer: half if it is alone, and a seventh among six.

A satellite needed nothing. It keeps no waiting deed, and has only its own 73 hours.

## Tokens
The mirror cached each hour that anyone asked about, and only a partner's next claim emptied the cache. Readers now empty it too, except for hours that a
writer has yet to save. The API doesn't ask the mirror about hours beyond the horizon, so a token can't push the useful ones out either.
The cache of orbits is a fixed ring, and no metric's label comes from a request.
