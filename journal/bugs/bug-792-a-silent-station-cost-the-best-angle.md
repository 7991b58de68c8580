# Bug 792: a silent station cost an order its best angle, and the grant didn't say so

A model that tested loans found it on real processes, 2 runs of 2. The fix of [bug 516](bug-516-a-brief-silence-cost-the-best-angle.md) named only lenders.
A grant now names all whom a refusal of each steeper sighting would. That costs one explanation for each sighting that is passed over.

Test: `TestAnOrderForTheBestAngleNamesASilentStation`.
