"""A promise yields one sentence for each violation in a history."""

from collections.abc import Callable, Iterator

from history import History

Promise = Callable[[History], Iterator[str]]
PROMISES: dict[str, Promise] = {}


def promise(check: Promise) -> Promise:
    PROMISES[check.__name__] = check
    return check
