"""How `fit` chooses, on the client's own rows, the parameters to predict with."""
