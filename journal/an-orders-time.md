# An order's time
