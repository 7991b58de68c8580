# Bug 277: new lives in turn granted nothing for days, and nothing said why

Narrowed. The rest is [a stated limit](../../docs/recovery.md#several-new-lives-within-four-days).

## How it showed
Among four nations, three lost their disks in turn. The third new life refused every order as `uncleared`, and retryable, with nothing amiss in its status. The first two then stopped granting as well.

## Cause
A new life uses an hour only once a quorum of its witnesses has cleared it. A witness in a new life said nothing at all until the first midnight after its four days.
And when a partner disowned that witness's old log, it dropped the testimony that was in it.

## Fix
- A new life testifies at once, for the hours that its former life could not reach (`Testimony.from_hour`). So the giver knows until when it is barred, and says so in `status` and in a final refusal.
  It takes orders for the later hours as they enter the horizon, after one day where it took four or five.
- The former life's testimony stands, unless that witness has ever been revoked. A routine change of the giver's key doesn't end it either. So only the later life is barred.
  A thief of the witness's key who was never revoked keeps a false testimony standing too, and so does a witness that testified after a rollback and before its halt. Each counted as a lying witness already, and the giver had acted on its word.

## Not chosen
| way to clear the four days | why not |
|---|---|
| Testify from a record in the copy | The copy lags, so the last second's countersignature is missing (`FROM_COPY`). To wait for it would put a trip to the stations into every loan. |
| Leave the forgetful witness out of the quorum | Among three, the other witness alone could then hide a deed (`ABSTAINS`). Among two or four it mends nothing. |
| Rebuild the record from the giver's published log | That lacks pending deeds and a thief's, and is lost or disowned when both fall together. Argued, and not modelled. |

`spec/lost_witness.pml` holds for the rule, and grants an hour twice under the first two.

## Tests
`TestASecondNewLifeIsToldUntilWhenItsWitnessLacksARecord`, `TestANewLifeStaysClearedWhenItsWitnessLosesItsDisks` and `TestAWitnessTestifiesAsItsNewLifeBegins` fail without it.
`TestTheTestimonyOfARevokedWitnessFallsWithItsLog` holds the exception.
