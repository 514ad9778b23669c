"""A cluster keeps every promise through moves, notices, a lost zone and the loss of all disks."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import load
import restored
from catalogue import OUTPUTS
from check import expectations, extent, violations
from fleet_faults import ZONES, archive_of, replace, torment_fleet
from harness import PROGRAM, lasting_cluster, wait_until
from history import History
from local_faults import crashed_logs
from recorder import read_record

SEED = int(os.environ.get("ADHEX_AUDIT_SEED", "1"))
NOTICE_SECONDS = 600  # A node leaves as soon as it has handed over.


def test_every_promise_is_kept_while_machines_go_together(tmp_path: Path) -> None:
    folder, record = tmp_path / "cluster", tmp_path / "record.jsonl"
    users = [tmp_path / f"{name}.toml" for name in ("ana", "ben")]
    more = ("--zones", ZONES, "--notice", NOTICE_SECONDS, "--archive", archive_of(folder))
    with lasting_cluster(folder, 2 * ZONES, more=more) as cluster, ThreadPoolExecutor(1) as pool:
        for file in users:
            cluster.run("user", "add", file.stem, "--out", file)
        faults = pool.submit(torment_fleet, cluster, SEED)
        common = [f"--program={PROGRAM}", f"--cluster={cluster.file}", f"--record={record}"]
        options = ["--users", *users, "--seconds", 10, "--patience", 600, "--seed", SEED]

        def goes_on() -> bool:
            return not faults.done() or any(f"plate-{k}" not in record.read_text() for k in OUTPUTS)

        load.main([*common, *map(str, options), "--sizes", "tiny", "plate"], goes_on)
        (tmp_path / "faults.txt").write_text("\n".join(faults.result()))

        wait_until(lambda: cluster.json("status")["archive"]["jobs_behind"] == 0)
        replace(cluster, cluster.nodes, 0)
        keeper = cluster.json("status")["leader"]
        cluster.run("records", "restore", "--archive", "--data", cluster.data(keeper))
        restored.main(common)
    assert not crashed_logs(folder)
    calls = read_record(record)
    history = History(calls, expectations([str(PROGRAM)], calls, {}))
    print(covered := extent(history))
    assert violations(history) == {}
    assert covered["downloads after a restore"] > 0
