# Where the estate's time goes

## The question for separate machines

The whole estate does not fit on one machine: 300 million copies of series take over 100 GB. Slices show single costs, but not their shares, nor which node is last.
So: on nine nodes of eight cores, where do the time and the memory go while the estate loads, serves, and loses a zone?
