# Final checks of version 5

