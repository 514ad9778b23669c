"""Ways to falsify a sound record, each with the promise that must notice."""

import copy
import math
from collections.abc import Callable
from typing import Any

from history import History
from recorder import Call

Doctor = Callable[[History], None]
DOCTORS: dict[str, tuple[str, Doctor]] = {}
LATER = 1e12


def breaks(promise: str) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        DOCTORS[doctor.__name__] = (promise, doctor)
        return doctor

    return register


def download(history: History) -> Call:
    return next(c for c in history.honest("result") if c.get("final") and c["code"] == 0)


def final_lines(history: History) -> Any:
    return next(call for call in history.honest("results") if call.get("final"))["lines"]


def add(history: History, verb: str, later: int = 0, **fields: object) -> None:
    """Adds a call after all the true ones."""
    times = {"began": LATER + later, "ended": LATER + later}
    plain = {"user": "ana", "verb": verb, "arguments": ["1"], "code": 0, "lines": []}
    history.calls.append(plain | times | {"interrupted": False} | fields)


def add_status(history: History, later: int = 0, **said: Any) -> None:
    add(history, "status", later, lines=[history.final[0] | said])


def saved(phase: str, step: int) -> dict[str, Any]:
    return {"saved_evaluation": 0, "saved_beat": 0, "saved_phase": phase, "saved_step": step}


def add_progress(history: History, later: int, phase: str, step: int, **said: object) -> None:
    add_status(history, later, **{"state": "running", "recoveries": []} | saved(phase, step) | said)


@breaks("right_bits")
def another_array(history: History) -> None:
    arrays = download(history)["folder"]["arrays"]
    arrays[min(arrays)] = "0" * 64


@breaks("right_bits")
def last_bit_of_the_loss(history: History) -> None:
    summary = download(history)["folder"]["summary"]
    summary["loss"] = math.nextafter(summary["loss"], math.inf)


@breaks("right_bits")
def another_receipt(history: History) -> None:
    receipt = download(history)["folder"]["summary"]["receipt"]
    receipt.update({key: receipt[key] + 1 for key in ("expected", "sent", "applied")})


@breaks("matches_reference")
def far_from_the_reference(history: History) -> None:
    next(iter(history.expected.values()))["distance"] = 2e-12


@breaks("right_bits")
def other_tiles_sleep(history: History) -> None:
    download(history)["folder"]["summary"]["computed_share"] -= 1e-6


@breaks("matches_dense_run")
def far_from_the_dense_run(history: History) -> None:
    next(iter(history.expected.values()))["distance_from_dense"] = 2e-12


def add_caller(history: History, code: int, *hashes: str) -> None:
    history.expected["caller recipe"] = {"hashes": ["map", "gradient"]}
    notes = {"label": "caller-9", "python_recipe": "recipe", "stderr": ""}
    lines = [{"hashes": list(hashes)}] if hashes else []
    add(history, "differentiate", code=code, lines=lines, **notes)


@breaks("a_pause_changes_no_bit")
def first_cotangent_is_used(history: History) -> None:
    add_caller(history, 0, "map", "zeros")


@breaks("a_pause_changes_no_bit")
def fault_ends_a_caller(history: History) -> None:
    add_caller(history, 1)


@breaks("jobs_end_with_their_callers")
def abandoned_job_runs_on(history: History) -> None:
    status = next(call for call in history.honest("status") if call.get("final"))
    status["lines"][0]["jobs"].append({"id": "9999", "label": "caller-9", "state": "running"})


@breaks("jobs_end_with_their_callers")
def caller_leaves_its_result(history: History) -> None:
    add_caller(history, 0, "map", "gradient")
    final_lines(history).append({"id": "9999", "label": "caller-9", "state": "done"})


@breaks("right_bits")
def another_residual(history: History) -> None:
    download(history)["folder"]["tables"]["residuals_0.csv"] = "0" * 64


def alter_summaries(history: History, **fields: object) -> None:
    for summary in history.summaries().values():
        summary.update(fields)


@breaks("fits_say_what_to_trust")
def fit_without_trust(history: History) -> None:
    alter_summaries(history, kind="fit", outputs=["sigma_l"])


@breaks("confirmed_is_kept")
def result_on_one_machine(history: History) -> None:
    alter_summaries(history, saved=False)


@breaks("exchange_is_transposed")
def inner_products_differ(history: History) -> None:
    check = {"name": "<L x, y> = <x, L^T y>", "left": 1, "right": 1 + 2e-12, "passed": True}
    add(history, "verify", passing="", lines=[{"checks": [check]}])


@breaks("a_rerun_has_the_same_bits")
def rerun_has_another_array(history: History) -> None:
    folder = copy.deepcopy(download(history)["folder"])
    folder["arrays"][min(folder["arrays"])] = "0" * 64
    add(history, "result", passing="", recipe=history.recipes[folder["summary"]["name"]])
    history.calls[-1]["folder"] = folder


@breaks("a_rerun_has_the_same_bits")
def removal_frees_a_shared_input(history: History) -> None:
    add(history, "result", passing="", code=3, folder=None)


def add_preview(history: History, *losses: int, digest: str | None = None) -> None:
    """Of a fit whose losses are 3, 2 and 1."""
    history.expected["fit"] = {"folder": {"summary": {"history": [3, 2, 1]}}}
    folder = {"summary": {"history": list(losses), "preview": True, "digest": digest}}
    add(history, "result", passing="", recipe="fit", unfinished=True, folder=folder)
    history.calls[-1]["arguments"] = ["9999"]


@breaks("an_unfinished_fit_is_a_beginning")
def preview_has_another_loss(history: History) -> None:
    add_preview(history, 3, 1)


@breaks("an_unfinished_fit_is_a_beginning")
def iteration_is_lost(history: History) -> None:
    add_preview(history, 3, 2)
    add_preview(history, 3)


@breaks("an_unfinished_fit_is_a_beginning")
def preview_passes_for_a_result(history: History) -> None:
    add_preview(history, 3, digest="0")


@breaks("removed_jobs_stay_gone")
def removed_job_is_listed(history: History) -> None:
    add(history, "remove", passing="", arguments=[history.final[0]["id"]])


@breaks("removed_jobs_stay_gone")
def removed_job_has_a_status(history: History) -> None:
    for verb in ("remove", "status"):
        add(history, verb, passing="", arguments=["9999"])


@breaks("whole_or_nothing")
def killed_download_lacks_an_array(history: History) -> None:
    call = download(history)
    del call["folder"]["arrays"][min(call["folder"]["arrays"])]
    call.update(code=-9, interrupted=True)


@breaks("whole_or_nothing")
def refusal_writes_a_folder(history: History) -> None:
    download(history)["code"] = 3


@breaks("whole_or_nothing")
def contribution_applied_twice(history: History) -> None:
    download(history)["folder"]["summary"]["receipt"]["applied"] += 1


@breaks("saved_steps_hold")
def saved_step_goes_back(history: History) -> None:
    add_progress(history, 0, "reverse", 100)
    add_progress(history, 1, "reverse", 200)


@breaks("saved_steps_hold")
def fit_repeats_its_evaluation(history: History) -> None:
    add_progress(history, 0, "forward", 0, saved_evaluation=99)
    add_progress(history, 1, "reverse", 10, saved_evaluation=98)


@breaks("saved_steps_hold")
def second_beat_starts_again(history: History) -> None:
    add_progress(history, 0, "reverse", 99, saved_beat=9)
    add_progress(history, 1, "forward", 0, saved_beat=9)


@breaks("saved_steps_hold")
def recovery_starts_afresh(history: History) -> None:
    add_progress(history, 0, "reverse", 100)
    add_progress(history, 1, "reverse", 0, state="done", recoveries=[saved("loading", 0)])


@breaks("saved_steps_hold")
def dense_rerun_begins_twice(history: History) -> None:
    history.expectation(history.final[0]["id"])["folder"] = {"summary": {"dense_reruns": 1}}
    history.calls[:] = [c for c in history.calls if c["verb"] == "submit"]
    for later, step in enumerate([500, 100, 600, 200]):
        add_progress(history, later, "forward", step)


def add_result(history: History, *faults: dict[str, Any]) -> None:
    """Of a gradient of 4,000 steps, with faults at reverse step 900 and saves at 1,000."""
    summary = copy.deepcopy(download(history)["folder"]["summary"])
    place = {"evaluation": 0, "beat": 0, "phase": "reverse", "step": 1000}
    usual = place | {f"saved_{key}": value for key, value in place.items()}
    usual |= {"step": 900, "cause": "n1 was restarted", "redone_cell_steps": 300}
    summary.update(keys={"resources": {"save_every": 100}}, beats=[{}], history=[], dense_reruns=0)
    summary["job"].update(steps=4000, simulated_cells=1)
    summary["recoveries"] = [usual | fault for fault in faults]
    add(history, "result", arguments=[summary["id"]], folder={"summary": summary})


@breaks("saved_steps_hold")
def second_recovery_goes_further_back(history: History) -> None:
    add_result(history, {"saved_evaluation": 1}, {})


@breaks("redone_work_is_bounded")
def checkpoints_are_computed_again(history: History) -> None:
    add_result(history, {"redone_cell_steps": 300 + 1000})


@breaks("redone_work_is_reported")
def work_is_redone_in_silence(history: History) -> None:
    job = download(history)["arguments"][0]
    for call in history.honest("result"):
        if call["folder"] and call["arguments"][0] == job:
            summary = call["folder"]["summary"]
            summary["effort"]["cell_steps"] *= 10
            summary.update(keys={}, recoveries=[], history=[])


@breaks("no_check_fails")
def unknown_check_fails(history: History) -> None:
    add_status(history, recoveries=[{"cause": "at step 8, cached ghosts are missing"}])


@breaks("no_check_fails")
def rollback_hides_a_bug(history: History) -> None:
    add_status(history, recoveries=[{"cause": "the ledger of block 3 does not balance"}])


@breaks("waiting_jobs_have_a_place")
def queued_with_no_place(history: History) -> None:
    add_status(history, state="queued", place_in_line=None)


@breaks("confirmed_is_kept")
def confirmed_on_one_machine(history: History) -> None:
    history.confirmed[0]["lines"][0]["saved"] = False


@breaks("confirmed_is_kept")
def job_forgotten(history: History) -> None:
    add(history, "status", code=2)


@breaks("confirmed_is_kept")
def result_lost(history: History) -> None:
    download(history).update(code=1, folder=None)


@breaks("one_job_for_each_submission")
def retry_makes_a_second_job(history: History) -> None:
    final_lines(history).append(history.final[0] | {"id": "9999", "sequence": 9999})


@breaks("sequences_follow_submission")
def sequence_given_twice(history: History) -> None:
    history.final[1]["sequence"] = history.final[0]["sequence"]


@breaks("sequences_follow_submission")
def later_job_goes_first(history: History) -> None:
    for call in history.submissions:
        if call["label"] == history.final[0]["label"]:
            call.update(began=LATER, ended=LATER)


@breaks("released_in_order")
def job_overtakes(history: History) -> None:
    job = next(job for job in history.jobs if history.ahead_of(job))
    slow = history.ahead_of(job)[0]
    history.calls[:] = [c for c in history.calls if c["verb"] == "submit"]
    add_status(history, 0, id=job, released=True)
    add_status(history, 1, id=slow, state="running", released=False)


@breaks("listings_have_no_gaps")
def listing_out_of_order(history: History) -> None:
    final_lines(history).reverse()


@breaks("listings_have_no_gaps")
def cancelled_job_loses_its_place(history: History) -> None:
    last = next(line for line in reversed(history.final) if history.ahead_of(line["id"]))
    first, *rest = [line for line in history.final if line["queue"] == last["queue"]]
    first["state"] = "cancelled"
    add(history, "results", user=last["user"], arguments=["--queue", last["queue"]], lines=rest)


@breaks("listings_have_no_gaps")
def stream_repeats_a_job(history: History) -> None:
    add(history, "follow", lines=history.final[:1] * 2)


@breaks("queues_are_independent")
def waits_for_another_queue(history: History) -> None:
    other = next(line for line in history.final if line["queue"] != history.final[0]["queue"])
    add_status(history, released=False, release_waits_for=int(other["id"]))


@breaks("endings_are_final_and_earned")
def ended_job_runs_again(history: History) -> None:
    add_status(history, state="running")


@breaks("endings_are_final_and_earned")
def fault_refuses_a_job(history: History) -> None:
    job = download(history)["arguments"][0]
    history.calls[:] = [c for c in history.calls if c["verb"] == "submit"]
    add_status(history, id=job, state="refused")


@breaks("queues_are_private")
def stranger_cancels(history: History) -> None:
    add(history, "cancel", trespass=True)


@breaks("bad_jobs_are_turned_away")
def bad_job_taken(history: History) -> None:
    add(history, "submit", bad=True)


@breaks("every_job_ends")
def job_never_released(history: History) -> None:
    final_lines(history).remove(
        next(line for line in history.final if line["id"] == history.confirmed[0]["lines"][0]["id"])
    )


@breaks("every_job_ends")
def command_hangs(history: History) -> None:
    add(history, "status", code=-9)


@breaks("the_archive_brings_all_back")
def restore_lacks_the_last_job(history: History) -> None:
    add(history, "results", restored=True, lines=history.final[:-1])


@breaks("the_archive_brings_all_back")
def restored_result_is_lost(history: History) -> None:
    job = download(history)["arguments"][0]
    add(history, "result", restored=True, arguments=[job], code=3, folder=None)


@breaks("the_archive_brings_all_back")
def restored_cluster_gives_an_old_id(history: History) -> None:
    add(history, "rerun", restored=True, passing="", lines=history.final[-1:])
