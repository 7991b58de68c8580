# A charter that people read and hundreds of processes parse

**The problem.** People must read what they sign, so the charter is YAML. But 321 processes parse it at each start,
perhaps on two cores, and it may list 5,000 satellites.

**What we did.** Satellites name a shared model instead of repeating seven fields, and each process takes one line.
Parsing, validating and checking the signatures takes 18 ms at the reference size, and 0.33 s with 32 nations, 500 stations
and 5,000 satellites (one core, `BenchmarkParse`). That is about 5 MB a second. It adds about 6 s of processor time to
starting the whole Accord. We didn't try a binary form beside the text, because the two could disagree.

**What is signed.** Not the text, but a fixed encoding of its meaning, so that layout doesn't matter. Addresses are left
out, so that replacing a machine needs no partner's signature. A test changes each field in turn, by reflection, and
fails if a change to anything but an address goes unnoticed.

**The recorder rule.** The obvious bound is the retention in hours, plus one, since the retention straddles hours. But an
order is charged to the hour in which it starts, and its data may be kept from when it ends. So one order from an
earlier hour can still be on board. We require plus two.

**What is missing.** Orbits are under the signature, so fresh elements make a new Accord. That is harmless for simulated
satellites. A real fleet would need signed updates to its elements.
