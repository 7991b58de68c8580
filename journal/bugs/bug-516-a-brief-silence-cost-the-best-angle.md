# Bug 516: a lender's brief silence cost an order its best angle

The imaging trial failed once, when its lenders had been silent for 0.7 s. `steepen` passed over each sighting that needed a lender which was not Up, and the order was granted at a worse angle.

Such an order now waits until that lender is Up or Down, as an order that lacks quota does. That costs it up to the failure detector's time.
`TestAnOrderForTheBestAngleWaitsUntilASilentLenderIsUpOrDown` fails without this.

An order still passes over a lender that is Down, since `best_angle` is the best within reach. Its answer did not say so. It now names that lender in `missing` and in its advice
(`TestAnOrderForTheBestAngleNamesALenderThatItPassedOver`, `TestAGrantThatMayLackTheBestAngleSaysSo`). One that was queued says so too. That costs one more look at the market for each steeper sighting that can't be had.
A model that checked the promises from outside once saw 33° granted for an opportunity at 14°. We did not trace that to this cause.
