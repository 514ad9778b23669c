"""One node of three is cut off from the other two, which serve on. The client is close to that
node, and 300 ms (there and back) from the others. Its commands must reach the two that serve. In
the control all three are close. A number among the arguments is another distance, in ms."""

import asyncio
import subprocess
import sys

from cases.harness.hosts import lab, now, until
from cases.network.net import CONTROL, up, verdict


async def far_link(seconds, targets):
    """Passes port 7000 + i on to the i-th target, each way half of `seconds` late."""
    clock = asyncio.get_running_loop()

    async def carry(reader, writer):
        line = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await line.get()
                await asyncio.sleep(due - clock.time())
                if not data:
                    return writer.close()
                writer.write(data)

        task, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            line.put_nowait((clock.time() + seconds / 2, data))
        await task

    for i, target in enumerate(targets):

        async def serve(reader, writer, target=target):
            theirs = await asyncio.open_connection(target, 7460)
            await asyncio.gather(carry(reader, theirs[1]), carry(theirs[0], writer))

        await asyncio.start_server(serve, "127.0.0.1", 7000 + i)
    print(flush=True)
    await asyncio.Event().wait()


if sys.argv[1:2] == ["link"]:
    asyncio.run(far_link(float(sys.argv[2]) / 1000, sys.argv[3:]))

distance = 0 if CONTROL else next((int(w) for w in sys.argv[1:] if w.isdigit()), 300)
with lab(3) as c:
    up(c)
    far = ["h1", "h2"]
    words = [sys.executable, __file__, "link", str(distance), *(c.ip[h] for h in far)]
    link = subprocess.Popen([*c.enter("ca"), *words], stdout=subprocess.PIPE)
    link.stdout.readline()
    text = c.file.read_text()
    for i, host in enumerate(far):
        text = text.replace(f"{c.ip[host]}:7460", f"127.0.0.1:{7000 + i}")
    (file := c.root / "far.toml").write_text(text)
    c.one("status", file=file)
    c.cut(["h0"], far)
    assert until(lambda: (s := c.status(at="cb")) and s["nodes"][0]["state"] == "down", 60)
    reply = c("status", file=file, limit=90)
    seconds = now() - reply["t0"]
    assert until(lambda: c.status(at="cb"), 30), "the cluster does not serve"
    link.kill()
    verdict(
        reply["rc"] == 0,
        f"status exits with {reply['rc']} after {seconds:.0f} s: {reply['err'].splitlines()[-1:]}",
    )
