"""Wire types, schema validation and errors. Imports nothing else from fedkin."""
