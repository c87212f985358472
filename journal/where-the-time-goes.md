# Where the time goes

## Question

On one machine, 200 nodes and their clients share 32 cores, and values are scaled down. Where does a get of 1 to 64 MiB spend its time when 200 nodes have their own machines and
serve the user's 40 GB/s, with 1% paused and one killed? What limits the load?
