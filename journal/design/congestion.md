# Congestion and floods

## What lost
