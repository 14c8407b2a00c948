"""Judges a record against the promises. It reads files, and shares no code with what wrote them."""
