# Bug 58: tokens leaked, or could not be ended

## How it showed
With a replica's address in the charter changed to a loopback port, a command sent its token to whatever listened there. Reading the code
showed two more faults: the bootstrap token could not be revoked, and a replica that was cut off from its siblings served a revoked token without end.

## Cause
- Addresses aren't signed, and the client let the address decide whether the server had to prove a key.
- The bootstrap token was checked before the ledger, which knew nothing of it.
- The fleet and partners' orders need no barrier, and nothing else asked how old the replica's list of tokens was.

## Fix
- A client that has keys speaks TLS on loopback too, and a replica on loopback takes both TLS and plain HTTP. Only an explicit `http://` goes without the proof, and a charter can't give one.
- Revoking `bootstrap` saves its hash as revoked. Commands carry a name that ends in a part of that hash, so the ledger refuses the old
  secret from a replica that lags, and leaves a new secret alone. So a new file is always a way back in, after a restore too. It can't revoke itself.
- A read needs a barrier that succeeded in the last ten seconds, or makes one. The status and the metrics are exempt on purpose, so a
  revoked token can still read those at a cut-off replica.

A revocation ends the secret of the replica that answers. Where the replicas' files differ, each must be asked.

## Tests
`TestAFalseAddressInTheCharterGetsNoToken`, `TestOnLoopbackAReplicaProvesItsKeyToWhoeverHasKeys`, `TestTheBootstrapTokenCanBeRevoked`,
`TestARevokedBootstrapTokenWritesNothingAndTheNextOneDoes` and `TestAReplicaWithoutAMajoritySoonShowsOnlyItsStatus`.

## Cost
A replica with no majority no longer shows the fleet or partners' orders after ten seconds, or at all if it has had none since its start. A nation that is cut off from
its partners loses nothing. Each read hashes its token once more, and a bootstrap token's commands are 17 bytes longer in Raft's log. Neither was measured.

## Review
One thing broke. Over TLS on loopback, STAPI's links began with `http://`, so a client that followed one showed its token without
the proof. They now keep the request's scheme (`TestOnLoopbackLinksKeepTheSchemeOfTheirRequest`). `docs/api.md` still said that partners' orders need no majority.

With 7,000 callers that were silent, or stopped at three points of a handshake, both kinds of client were answered within 5 ms. The heap, with the callers' own
sockets, levelled off at 204 MiB, and one that stopped was closed after ten seconds. A nation that was cut off from its partner still listed and granted after twelve seconds.
`boreal up` resumes with a revoked bootstrap token while its profiles last, and otherwise with a new secret in the file. The existing tests changed only in their calls and marks.

## After a restore
A restore from before a revocation revived the old secret if it was still in its file. The backup can't know which secrets there have been, so a restore now draws a mark,
and only a secret that begins with it works. It prints one. `--keep-token-file` is the operator's word that an earlier secret was never revoked.
`TestARestoreBringsNoRevokedBootstrapSecretBack` fails without this. The cost is one more step in a restore, and two fields in the ledger's totals. If several disks are restored for one start,
only one's secret works; a refusal names the mark.
