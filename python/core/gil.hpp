// Python's lock, for threads that may still run while Python ends. It then ends any thread that
// asks for the lock, by unwinding its stack, which aborts the process at the first destructor that
// is in the way. Here such a thread sleeps instead, until the process is gone.
#pragma once

#include <Python.h>
#include <cxxabi.h>
#include <unistd.h>

#include <exception>

namespace adhex::python {

template <class Work>
void sleeping_if_ended(Work work) {
  try {
    work();
  } catch (const abi::__forced_unwind&) {
    for (;;) ::pause();
  }
}

/// On any thread. Does nothing, and returns false, once Python is ending.
template <class Work>
bool with_gil(Work work) {
  if (Py_IsInitialized() == 0) return false;
  std::exception_ptr thrown;
  sleeping_if_ended([&] {
    const PyGILState_STATE state = PyGILState_Ensure();
    try {
      work();
    } catch (const std::exception&) {
      thrown = std::current_exception();
    }
    PyGILState_Release(state);
  });
  if (thrown) std::rethrow_exception(thrown);
  return true;
}

/// On a thread that has the lock. `work` must not throw.
template <class Work>
auto without_gil(Work work) {
  PyThreadState* const thread = PyEval_SaveThread();
  const auto result = work();
  sleeping_if_ended([&] { PyEval_RestoreThread(thread); });
  return result;
}

}  // namespace adhex::python
