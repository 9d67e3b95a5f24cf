# Extending a federation's model

## Cost
