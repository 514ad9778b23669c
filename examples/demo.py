"""Finds a scar in a small slab from two noisy beats. `./run demo` runs this."""

from scar import ball, find_scar
from workshop import Workshop, arguments

if __name__ == "__main__":
    shop = Workshop("demo", arguments(__doc__).parse_args())
    find_scar(shop, ball(tuple(shop.job["grid"]["shape"]), center=(36, 30, 4), radius=12))
