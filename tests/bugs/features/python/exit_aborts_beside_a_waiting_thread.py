"""A program ends while a daemon thread still waits for a job. It must end with its own exit
code, and with its files written. In the control the job is short, so the thread has finished."""

import resource

from cases.clients.desk import CONTROL, end, python, scratch, verdict

PROGRAM = """
local = adhex.Cluster(threads=1)
future = local.submit(small(time={"steps": int(sys.argv[1])}))
threading.Thread(target=future.result, daemon=True).start()
log = open(sys.argv[2], "w")
log.write("the losses so far")
time.sleep(1.5)
"""
codes, lost = [], 0
with scratch() as folder:
    for attempt in range(5):
        program = python(
            PROGRAM,
            400 if CONTROL else 4_000_000,
            folder / f"log{attempt}",
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (0, 0)),
        )
        try:
            said = program.communicate(timeout=40)[1].strip()
        finally:
            end(program)
        codes.append(program.returncode)
        lost += not (folder / f"log{attempt}").read_text()
bad = [code for code in codes if code != 0]
verdict(
    [
        f"{len(bad)} of 5 programs ended with {bad[0]} ({said[-60:]}); {lost} left their open "
        f"file empty"
    ]
    if bad
    else [],
    "5 of 5 programs ended with 0",
)
