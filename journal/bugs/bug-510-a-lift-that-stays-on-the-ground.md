# Bug 510: partners grant windows that a lifted blackout still closes on board (open)

A model found it while testing [blackouts](../flight-notices.md), and commit fadd546b listed it as a limit. But a grant that its satellite is bound to refuse is a wrong answer.

**Cause.** Partners hear of an early lift at once, and grant. Only the pilot's own segment takes the lift up. Orders whose windows come before its next contact expire as `blackout`.

**No fix has been tried.** Both candidates change a protocol. Any nation could carry the pilot's signed blackouts up. Or partners could keep the span closed until the pilot says that the satellite has confirmed the lift.

`TestNoWindowIsGrantedThatALiftedBlackoutStillClosesOnBoard` is expected to fail, and would pass with either.
