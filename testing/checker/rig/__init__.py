"""The cluster that the cases play on, and the record of what happens there."""
