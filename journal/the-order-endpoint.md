# Orders bypass huma, and tokens cost no round trip

One order a request is the hot path. The aim is half of what a bare Go JSON echo serves.

## Reading the order
Huma decodes a body twice and walks its schema. Echoing one order, without a socket (`BenchmarkReadingAnOrder`, three
runs on a busy machine):

| way | time | allocations |
|---|---|---|
| huma | 11.3 to 14.1 µs | 50 |
| one strict decode into the struct, then plain checks | 4.8 to 5.0 µs | 22 |

So orders and batches are read by hand, and still described in the OpenAPI document. Everything else goes through
huma. The decoder is the second version of Go's JSON package. It refuses repeated names and bad UTF-8, and says which
field is wrong. It also held a surprise: its `omitempty` keeps 0 and false, so the tags had to say `omitzero`.

## Tokens
Asking a majority whether a token is still good would add a round to every order. Trusting a replica's own copy would
let a revoked token in at one that lags. We do the quick check first, and the true one where the request meets the log
anyway: the ledger refuses a command from a revoked token, and a read looks again after its barrier. A token that the
replica doesn't know costs one barrier, since it may be new. The status and partners' orders have no barrier, so a
replica that is cut off from its siblings still shows those to a token that has since been revoked.

We planted three bugs to try the tests: no barrier, a role check one step too lax, and no second look at the token.
The third was missed, because followers hear of a revocation too quickly. A test with an open stream now finds it.

## Where it stands
1,024 orders in flight for 4 s over 120 satellites, servers with `GOMAXPROCS=4`, two rounds, on a machine that was
about 70% busy with other work. These figures are rough, and `bench/` is the real measure.

| target | a second |
|---|---|
| bare echo | 40,700 and 58,800 |
| three replicas, all sent to the leader | 20,200 and 21,900 |
| three replicas, sent to each in turn | 23,500 and 21,700 |

That is 37% to 58% of the echo, so the aim is not shown to be met. The client itself took 100 to 130 µs of processor
time a request. Listing 200,000 orders with `boreal order list` took 3.8 s, and as many of a partner's 1.4 s.
