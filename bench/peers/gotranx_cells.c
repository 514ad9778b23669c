// Times the step that gotranx wrote into generated.h, on cells that do not diffuse.
// Usage: PROGRAM STEPS. With -DVECTORISED, states are stored by name, so that the compiler can
// vectorise across cells with glibc's vector functions.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "generated.h"

enum { cells = 32 * 32 * 64, states = 19, most_parameters = 64, skew = 8 };

#ifdef VECTORISED
static double all[states][cells + skew];
#define AT(cell, state) all[state][cell]
#else
static double all[cells][states];
#define AT(cell, state) all[cell][state]
#endif

__attribute__((flatten)) static void step(void) {
  double parameters[most_parameters];
  init_parameter_values(parameters);
#pragma GCC ivdep
  for (int cell = 0; cell < cells; ++cell) {
    double before[states], after[states];
#pragma GCC unroll 19
    for (int s = 0; s < states; ++s) before[s] = AT(cell, s);
    hybrid_rush_larsen(before, 0, 0.01, parameters, after);
#pragma GCC unroll 19
    for (int s = 0; s < states; ++s) AT(cell, s) = after[s];
  }
}

int main(int count, char** arguments) {
  if (count != 2) return 2;
  double rest[states];
  init_state_values(rest);
  for (int cell = 0; cell < cells; ++cell) {
    for (int s = 0; s < states; ++s) AT(cell, s) = rest[s];
  }
  const int voltage = state_index("V");
  for (int cell = 0; cell < cells / 4; ++cell) AT(cell, voltage) = -30;
  const clock_t start = clock();
  for (int n = atoi(arguments[1]); n > 0; --n) step();
  printf("%f %f\n", (double)(clock() - start) / CLOCKS_PER_SEC, AT(0, voltage));
}
