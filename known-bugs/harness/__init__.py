"""What the scripts of the known bugs share."""
