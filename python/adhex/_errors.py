"""One exception for each of the command's exit codes."""


class Error(Exception):
    """Something went wrong, and the message says what."""


class BadInputError(Error, ValueError):
    """The job, an array or an argument can't be used."""


class RefusedError(Error):
    """The job gives no result: it was cancelled, or the result could not be vouched for."""


BY_EXIT_CODE = {1: Error, 2: BadInputError, 3: RefusedError}
