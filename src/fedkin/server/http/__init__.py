"""The HTTP interface of a node: the client and admin API, health checks, metrics and the dashboard."""

from fedkin.server.http.listener import serve_http

__all__ = ["serve_http"]
