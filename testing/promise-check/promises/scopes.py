"""Ends the tasks that a piece of work began, so that none outlives its episode or its cluster."""
import asyncio, contextlib, contextvars

SCOPES = contextvars.ContextVar("scopes", default=())  # the sets of tasks of the scopes that enclose the running code, outermost first


def create_task(loop, coroutine, **options):
    task = asyncio.Task(coroutine, loop=loop, **options)
    for tasks in SCOPES.get():
        tasks.add(task)
        task.add_done_callback(tasks.discard)
    return task


async def cancel(tasks):
    """Returns once they have ended. One that is cancelled may begin others, or miss it in `wait_for`."""
    while running := [task for task in tasks if not task.done()]:
        for task in running:
            task.cancel()
        await asyncio.wait(running, timeout=1)


@contextlib.asynccontextmanager
async def task_scope(only_on_failure=False):
    asyncio.get_running_loop().set_task_factory(create_task)
    tasks, failed = set(), True
    token = SCOPES.set((*SCOPES.get(), tasks))
    try:
        yield
        failed = False
    finally:
        SCOPES.reset(token)
        if failed or not only_on_failure:
            await cancel(tasks)
