"""Orders the places that a job's status shows."""


def place(evaluation, beat, phase, step):
    """Grows as a job goes on."""
    in_beat = {
        "loading": (0, 0),
        "coarse": (0, 0),
        "forward": (0, step),
        "reverse": (1, -step),
        "finishing": (2, 0),
    }
    return (evaluation, beat, *in_beat[phase])


def saved(said):
    if said["saved_step"] is None:
        return ()
    return place(*(said[f"saved_{key}"] for key in ("evaluation", "beat", "phase", "step")))


def at(said):
    return place(said["evaluation"], said["beat"], said["stage"], said["step"])
