"""The parts of `AsyncClient`: its durable state, and what it checks and changes in a node's answers."""
