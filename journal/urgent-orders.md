# Urgent orders
