"""A task that emits the name of its shared memory, and the ids of processes that have left its process group."""

import os
import signal
import subprocess
from multiprocessing import shared_memory

import furrow

segment = shared_memory.SharedMemory(create=True, size=4096)
group_leader = subprocess.Popen(["timeout", "600", "sleep", "600"])
session_leader = subprocess.Popen(["/bin/sleep", "600"], start_new_session=True, env={})
# This process also ignores SIGTERM, and its parent has exited.
orphan_pid = int(subprocess.check_output("trap '' TERM; sleep 600 >&2 & echo $!", shell=True, start_new_session=True))


@furrow.stateless
def report_resources(context: furrow.Context, message: furrow.Message) -> None:
    if message.key == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
    context.emit(segment.name, f"{group_leader.pid} {session_leader.pid} {orphan_pid}")


report_resources.run()
