"""Runs servers, clients and faults, and notes what it did. It judges nothing."""
