"""Runs in each worker of a distributed.Client, before a call's first task and after its last."""

import os
from typing import NamedTuple

from stripecache._memoize.files.accesses import FileLog
from stripecache._memoize.files.recording import FileRecorder, pause_recording
from stripecache._memoize.hashing.packages import identify_module
from stripecache._memoize.inference.global_generators import (
    GENERATORS,
    NUMPY_GENERATOR,
    DrawObserver,
    StandardGenerator,
    process_observers,
)
from stripecache._memoize.inference.observations import (
    CallObserver,
    Observations,
    WorkerCheck,
    active_calls,
)
from stripecache._memoize.inference.worker_state import (
    MAX_STATE_COUNT,
    WorkerState,
    get_worker_state,
    record_worker_inputs,
)


class DaskCheck(NamedTuple):
    check: WorkerCheck
    can_sample: bool  # Whether the code names a way to draw.
    can_seed: bool


class DaskCall(NamedTuple):
    state: WorkerState
    observer: CallObserver  # It gets the inputs of all threads.
    draw_observer: DrawObserver
    file_recorder: FileRecorder

    def stop_observing(self) -> None:
        self.file_recorder.stop_recording()
        self.observer.stop_observing()
        process_observers.discard(self.draw_observer)


dask_calls: dict[str, DaskCall] = {}


def is_calling_process(check: WorkerCheck) -> bool:
    """The call itself observes the workers that are threads of its process."""
    return any(x.check.call_id == check.call_id for x in active_calls.copy())


@pause_recording()
def start_dask_call(dask_check: DaskCheck) -> None:
    check = dask_check.check
    if is_calling_process(check) or check.call_id in dask_calls:
        return
    if len(dask_calls) >= MAX_STATE_COUNT:  # A client that is killed leaves its entry.
        dask_calls.pop(next(iter(dask_calls))).stop_observing()
    # The worker itself draws from `random`.
    ignored_names = check.scope.ignored_names.union(
        () if dask_check.can_sample else [StandardGenerator.name]
    )
    call = DaskCall(
        get_worker_state(check),
        CallObserver(check),
        DrawObserver(ignored_names),
        FileRecorder(FileLog()),
    )
    dask_calls[check.call_id] = call
    call.state.start_task(call.observer.observations)
    call.observer.start_observing()
    call.file_recorder.start_recording()
    call.draw_observer.record_initial_states()
    if dask_check.can_seed:  # Otherwise a seed comes from other tasks.
        process_observers.add(call.draw_observer)


@pause_recording()
def finish_dask_call(dask_check: DaskCheck) -> tuple[Observations, FileLog, dict[str, str]]:
    """Also returns the worker's environment."""
    check = dask_check.check
    if is_calling_process(check):
        return Observations(), FileLog(), dict(os.environ)
    has_joined_late = check.call_id not in dask_calls
    start_dask_call(dask_check)
    call = dask_calls.pop(check.call_id)
    call.stop_observing()
    state, observations, draw_observer = call.state, call.observer.observations, call.draw_observer
    observations.remove_ignored(check.scope.ignored_names)
    record_worker_inputs(check, observations)
    # The worker also unpickles the tasks, whose packages are in the key.
    observations.unpickled_names = {
        x for x in observations.unpickled_names if identify_module(x[0]) is None
    }
    for generator in GENERATORS.values():
        draw_observer.record_draws(generator)
        if not dask_check.can_seed and generator.is_seeded():
            draw_observer.seeded_generators.add(generator)
    if has_joined_late and dask_check.can_sample:
        draw_observer.add_generator(NUMPY_GENERATOR)
    if reason := draw_observer.explain_seeded_draws():
        observations.worker_errors.add(f"in a worker, {reason}")
    state.report_definitions(observations, can_reuse=False)
    state.finish_task(observations, draw_observer.has_used_generator())
    return observations, call.file_recorder.log, dict(os.environ)
