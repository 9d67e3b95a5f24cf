# Replacing all machines left the load balancer without a backend

**Found by** an independent tester (a model) of the defaults.

**Symptom.** Stores and the command itself failed once the last old machine had handed over.

**Cause.** The manual's last step was to update the load balancer, and the command never mentioned it.

**Fix.** The command names it with each new machine. Before the last of the earliest machines leaves, it needs an answer through the load balancer from a machine that stays.

**Cost.** A load balancer that always sends the workstation to the leaving machine must drop that machine first.

**Tests.** `tests/cluster/test_resize_load_balancer.py`.
