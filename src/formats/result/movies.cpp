#include "formats/result/movies.hpp"

#include "model/observables/names.hpp"

namespace adhex::formats {

Values frame_times(const model::Problem& problem, const model::Beat& beat) {
  Values times;
  for (const int step : beat.frames) times.push_back(step * problem.dt);
  return times;
}

std::string pvd_text(const model::Problem& problem, int beat) {
  std::string text =
      "<?xml version=\"1.0\"?>\n<VTKFile type=\"Collection\" version=\"0.1\">\n<Collection>\n";
  for (std::size_t frame = 0; const double time : frame_times(problem, problem.beats[beat])) {
    text += fmt::format("<DataSet timestep=\"{}\" part=\"0\" file=\"{}.vti\"/>\n", time,
                        model::frame_name(beat, frame++));
  }
  return text + "</Collection>\n</VTKFile>\n";
}

}  // namespace adhex::formats
