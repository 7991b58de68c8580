# Changing orders
