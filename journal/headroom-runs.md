# Headroom: the runs on separate machines

The method is in [docs/scale.md](../docs/scale.md).

## The first run: the question

Tiles, whole sources and widening have only run on one machine, with at most 48 nodes. A quarter of the size has held before what the whole did not. So:

1. What do 400 nodes in three zones take for ingest alone, for full load and for ten times the queries, and where do the cores and the tail go?
2. Does a new cluster survive its first load, when a simulation gives its fullest node seven times the mean?
3. Does widening, which buys balance with frames, pay at this size?

One machine cannot say: ten times the queries took 168 cores. The smallest cluster that can is 100 machines of two cores for the nodes, with eight gateways and eight generators.
