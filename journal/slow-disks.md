# Slow and saturated disks
