# Clients at a gate's speed
