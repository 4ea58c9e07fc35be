# Overload in the worst case
