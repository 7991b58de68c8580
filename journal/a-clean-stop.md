# A replica that stops cleanly takes a token from a sibling

## The problem
An old disk looks like a good one, so a starting replica waits for the word of both others. With one of them dead, an operator who restarted a second,
to change a flag or a version, halted the nation until somebody vouched.

## The options
1. **A "stopped cleanly" mark on the disk.** A copy of that disk has the mark too, and is just the old disk that we fear.
2. **The replica draws a token, and tells both siblings.** One that is cut off during the next start keeps its token, and later accepts a copy.
   A message that comes late could also bring a spent token back.
3. **The siblings draw the tokens, and the replica saves only the first.** Then one token matches, one sibling holds it, and a late request makes a token that no disk has.

We chose the third. The holder spends the token at the first start that it hears of. `spec/rejoin.pml` checks it with three restarts, one of which may bring back a copy
of the stopped disk. If a token can be used twice, it finds two leaders in one term.

## What it doesn't cover
- **Five replicas.** A start can then be answered by three others and never reach the holder. They can already restart one while another is dead.
- **A crash,** a start after a clean stop that fails or crashes, or a restart of the holder meanwhile. Each loses the token, and the replica waits as before.
- **The gap.** With one dead and one stopped there is no majority, so orders wait until the restart is over.
