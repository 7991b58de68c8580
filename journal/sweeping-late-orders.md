# Orders that end late have an index

**The problem.** The sweep went through ended orders by serial, and remembered how far it had got. An order that was still queued or overdue
was not among them, so the sweep passed it, and never came back. It and its id were kept for good. And an order that ended just before the sweep
reached it stopped the sweep for a whole retention.

**The options.** None was measured.
- *Stop at the first open order.* One satellite that is never heard again would keep all later history.
- *Start from the first serial each time.* Each sweep would read every late order, and step over the store's tombstones for all the others.
- *Index every order by its end.* Simplest, but it is a further write and delete for every order, on the thread that limits throughput.
- *Index only those that end more than a horizon after they came,* or behind the sweep. We chose this. The sweep by serial passes them, so they hold up nothing.
