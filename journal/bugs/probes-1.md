# probes-1: repeated messages multiplied the probes of a link's trial

**Found** by the simulator.

**How it showed.** `adhex_sim 7001871` never ended. It was not seen on real nodes, whose links are TCP.

**Cause.** A lap is one probe that is passed on 72 times, and a node passed on every copy that it got. So a network that repeats three messages in ten made 1.3 to the 72nd power of them. All other routes have at most four hops.

**Fix.** A node remembers how far its last 72 laps have got, and drops a probe that is no further (`PassedLaps`). The seed now ends after 12,817 events.

**Not chosen.** One entry for each pair of nodes. A lap may begin before a slow one has ended, which would then be dropped, and its time is what the trial measures.

**Test.** `HalfWorking.ANetworkThatRepeatsMessagesMultipliesNoProbeOfALinksTrial`. Without the fix it reaches its cap of 10,000 messages, where a lap has 72.
