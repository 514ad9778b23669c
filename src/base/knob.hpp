// For trials only.
#pragma once
#include <cstdlib>
#include <sys/prctl.h>
#define knob(name, usual) ([] { static const double v = std::getenv("K_" name) ? std::atof(std::getenv("K_" name)) : (usual); return v; }())
inline void mark(const char* n) { if (knob("MARK", 0)) prctl(PR_SET_NAME, n); }
#include <array>
#include <chrono>
#include <cstdio>
#include <mutex>
inline double trace_now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
inline thread_local double trace_wall[2], trace_stage_work, trace_start;
using Chain = std::array<std::array<double, 6>, 5>;
inline std::mutex trace_mutex;
inline double trace_work[5], trace_first[5], trace_last[5];
inline Chain trace_chain;
#include <atomic>
inline std::atomic<long> trace_count[2][5];
