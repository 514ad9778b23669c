# Relaying edges and corners

## The question
On 1,000 one-core machines the network took 65 s of a core, and the kernel 31. A node sent about 50 packets of ghosts in each exchange, of which 40 held only an edge or a corner.
Relaying those with the faces saves the packets, and adds two hops to a round. On 16 machines of 4 cores it lost. From how many saved packets does it pay on one core?
Our stand-in for such machines has a guessed price for a packet, so only real ones can say. 32 are enough for two blocks of 64^3 on each, with neighbours on all sides.
