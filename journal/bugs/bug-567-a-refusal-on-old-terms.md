# Bug 567: a final refusal rested on a policy that the lender had dropped

A model that tested quota found it on real processes. A lender dropped its reserve while it was cut off, and a borrower went on refusing orders for good.

Claims counted only while the mirror was current, but a partner's terms counted at any age. Both now count only while it is current.
The cost is that such an order is told to try again, even if the silent partner's policy has not changed. Test: `TestNoFinalRefusalRestsOnASilentPartnersTerms`.
