# Steering connections by health and load
