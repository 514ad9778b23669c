# What lies between two rounds

## The questions
On [sixteen machines](sixteen-machines.md) a round took 20 ms while the front was thin, though a round trip takes 2 ms. The timeline's buckets are too wide to say why.
One host can't say either, since its network is loopback, and the costs in our stand-in for those machines were guessed.

1. Which chain of tasks and messages sets a round's length there? That needs the same job on 16 machines of 4 cores.
2. What do a message and a byte cost there, in time and in processor time, and does TCP's congestion control matter?

The first trace showed that a machine's whole network stops for 20 to 45 ms, over and over, early in a gradient. That leaves two more, for the same cluster:

3. Do first touches of memory cause those stops, and how can memory be touched without them?
4. Do the network's threads get their cores sooner, and heavy blocks their helpers, under another policy?
