# A predicted map of the recorded beat

On real maps, interpolation predicted held-out times better than a fit did. A fit's result now has a map that blends the two.
