# What a partner learns of a target

## The problem
The manual said that partners never see a target. From claims and orbits alone, a partner placed five `best_angle` targets within 32 to 251 km. That test was not repeated here.

## What was found
Every message that a partner gets or carries was read for what depends on a target.

- A claim has the satellite, window, budgets, state and serial. All but the serial are the order as the brief has partners see it.
- **A receipt had the angle to the target, in the clear,** and comes down through any nation's station. With the window and the orbit, that puts the target on a ring. For a window at the closest approach, it leaves two points. Nobody had noticed this one.

## The options

| for | option | verdict |
|---|---|---|
| the window | Publish only the hour, or a blurred window | The deed of a loan has the exact seconds, and stations read them in the commands. Lenders are also chosen by the mirror's exact claims |
| | Put a `best_angle` window off the closest approach, at random | The image slants by as much as is hidden: 100 km costs about 10 degrees. A desk can have that with `earliest` and a narrow angle |
| the serial | Number only the granted orders | It would hide how many were refused. But the same serial names the order on board and in every stored ledger. Not done, and now stated |
| the angle | Encrypt it to the owner | The ledger applies signed reports, and holds no private key |
| | Mask it with a pad from the encrypted target | It needs a secret for each order, and bytes of the uplink |
| | Send the position only to owners that seal targets in blocks | Built first. A full segment has no room for blocks, so the angle would still have leaked at times |
| | **Send the satellite's position, and let the owner work out the angle** | The receipt is then the same for any target, and about 10 bytes longer |

An owner of wire 13 gets no angle from a new satellite, and goes on showing its forecast. `SECURITY.md` now says what is left to learn.
