"""The client library. Imports only `fedkin.protocol`."""
