// fit.continue_from: the fields of an earlier result, on the grid that its result.json states.
#include "formats/blame.hpp"
#include "formats/inputs/distances.hpp"
#include "formats/inputs/find_grid.hpp"
#include "formats/inputs/fitted_points.hpp"
#include "formats/job/earlier_fields.hpp"
#include "formats/job/record.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "formats/mapping.hpp"
#include "formats/result_folder.hpp"
#include "model/sources.hpp"

namespace adhex::formats {
namespace {

/// A result in memory has its result.json as an array of bytes.
std::string_view text_of(const ArrayView& bytes) {
  if (bytes.shape.size() != 1 || bytes.strides != Shape{1}) return {};
  return {static_cast<const char*>(bytes.data), static_cast<std::size_t>(bytes.shape.front())};
}

std::string result_name(const Entry& folder) { return folder.text() + "/result.json"; }

/// A folder of arrays alone will do, but a newer result's arrays may mean something else.
std::optional<Json> earlier_result(const Entry& folder, const Arrays& arrays) {
  const std::filesystem::path file = arrays.folder / folder.text() / "result.json";
  const auto held = arrays.memory.find(result_name(folder));
  if (held == arrays.memory.end() && !exists(file)) {
    if (!arrays.hashes.contains(result_name(folder))) return std::nullopt;
    bad_input("{}: there is no {}, which inputs.hashes lists. Put the file back", folder.key(),
              file.string());
  }
  const Json result = held == arrays.memory.end()
                          ? Json::parse(map_file(file).view(), nullptr, false)
                          : Json::parse(text_of(held->second->view), nullptr, false);
  if (!result.contains("format") || !result["format"].is_number_integer()) {
    bad_input("{}: {} is not a result of adhex", folder.key(), file.string());
  }
  if (const std::int64_t format = result["format"]; format > result_format) {
    bad_input("{}: {} has format {}, and this adhex reads only up to format {}", folder.key(),
              file.string(), format, result_format);
  }
  return result;
}

Grid earlier_grid(const Entry& folder, const Json& result) {
  const Entry job = Entry(&result, "").peek("job");
  return blaming(folder.key() + ": result.json", [&] {
    return Grid{.spacing = job.peek("spacing").point(), .origin = job.peek("origin").point()};
  });
}

/// A history has stated the regulariser's weight for as long as that has come from the data.
bool has_first_defaults(const Json& result) {
  return result.contains(Json::json_pointer("/history/0/loss")) &&
         !result.contains(Json::json_pointer("/history/0/weight"));
}

void take_given(const Json& result, std::size_t beat, std::size_t number, EarlierSource& earlier) {
  // One table may stand for a list of one.
  const auto item = [&](const std::string& list, std::size_t place) {
    const Json::json_pointer pointer(list);
    const bool lone = place == 0 && result.contains(pointer) && result[pointer].is_object();
    return lone ? list : fmt::format("{}/{}", list, place);
  };
  const Json::json_pointer table(item(item("/keys/beat", beat) + "/stimulus", number));
  if (!result.contains(table / "center")) return;
  const Entry stimulus(&result[table], "stimulus");
  earlier.given = stimulus.peek("center").point();
  if (const Entry start = stimulus.peek("start")) earlier.given_start = start.number();
}

bool is_given_alike(const EarlierSource& earlier, const JobFile& job, const SourcePlace& place) {
  const auto [beat, number] = place;
  return beat < job.beats.size() && number < job.beats[beat].stimuli.size() &&
         earlier.given == job.beats[beat].stimuli[number].stimulus.center;
}

/// Gives each earlier source to the stimulus that has its centre, if the job lists that elsewhere.
void follow_stimuli(JobFile& job) {
  auto left = std::exchange(job.fit.continued_sources, {});
  std::map<SourcePlace, EarlierSource>& placed = job.fit.continued_sources;
  std::map<std::size_t, std::vector<std::optional<Point>>> centres;
  for (const auto& [place, source] : left) centres[place.first].push_back(source.given);
  const auto is_beat = [&](std::size_t earlier, std::size_t beat) {
    return beat < job.beats.size() && std::ranges::all_of(centres[earlier], [&](const auto& given) {
             return std::ranges::any_of(job.beats[beat].stimuli, [&](const auto& one) {
               return given == one.stimulus.center;
             });
           });
  };
  const auto is_whole = [&](std::size_t earlier, std::size_t beat) {
    return centres[earlier].size() == job.beats[beat].stimuli.size() && is_beat(earlier, beat);
  };
  const auto place_where = [&](const auto& may_go) {
    for (std::size_t beat = 0; beat < job.beats.size(); ++beat) {
      for (SourcePlace place{beat, 0}; place.second < job.beats[beat].stimuli.size();
           ++place.second) {
        const auto found = std::ranges::find_if(left, [&](const auto& one) {
          return may_go(one.first, place) && is_given_alike(one.second, job, place);
        });
        if (found == left.end() || placed.contains(place)) continue;
        (placed[place] = std::move(found->second)).given_alike = true;
        left.erase(found);
      }
    }
  };
  place_where([&](const SourcePlace& from, const SourcePlace& to) {
    return is_whole(from.first, to.first) && !is_whole(to.first, to.first) &&
           !is_beat(from.first, from.first);
  });
  place_where(std::equal_to<SourcePlace>());
  place_where(
      [](const SourcePlace& from, const SourcePlace& to) { return from.first == to.first; });
  place_where([&](const SourcePlace& from, const SourcePlace& to) {
    return is_whole(from.first, to.first);
  });
  place_where([&](const SourcePlace& /*from*/, const SourcePlace& to) {
    return job.beats[to.first].stimuli.size() == 1;
  });
  placed.merge(left);
}

/// 0.2.0 states none, but its fit of a front that entered began at that sphere.
std::optional<model::Entrance> entrance_of(const Entry& source, const EarlierSource& earlier,
                                           const Grid& grid) {
  if (const Entry stated = source.peek("entrance")) {
    return model::Entrance{stated.peek("center").point(), stated.peek("radius").positive(),
                           stated.peek("site").point()};
  }
  const double radius = earlier.numbers[model::source_radius];
  const Point nearest = grid.position(nearest_cell(grid, earlier.first_center));
  if (earlier.numbers.size() <= model::source_speed ||
      distance(earlier.first_center, nearest) <= radius / 2)
    return std::nullopt;
  return model::Entrance{earlier.first_center, radius, nearest};
}

void take_sources(const Entry& folder, const Json& result, JobFile& job) {
  FitSpec& fit = job.fit;
  if (!result.contains(Json::json_pointer("/beats/0"))) return;
  Grid grid = earlier_grid(folder, result);
  blaming(folder.key() + ": result.json", [&] {
    const auto counts = Entry(&result, "").peek("job").peek("shape").three();
    for (int axis = 0; axis < 3; ++axis)
      grid.shape[axis] = counts[axis].whole(1, limits::cells_per_axis);
    std::size_t beat = 0;
    for (const Entry& one : Entry(&result, "").peek("beats").list(limits::beats)) {
      for (const Entry& source : one.peek("sources").list(limits::sources)) {
        const auto number = source.peek("stimulus").whole(0, std::numeric_limits<int>::max());
        const auto [x, y, z] = source.peek("center").point();
        EarlierSource& earlier = fit.continued_sources[{beat, number}];
        earlier.first_center = source.peek("first_center").point();
        take_given(result, beat, number, earlier);
        earlier.given_alike = is_given_alike(earlier, job, {beat, number});
        Values& numbers = earlier.numbers;
        numbers = {x, y, z, source.peek("start").number(), source.peek("radius").number()};
        if (const Entry speed = source.peek("speed"); speed && speed.is_number())
          numbers.push_back(speed.positive());
        earlier.found = source.peek("found").boolean();
        earlier.amplitude = source.peek("amplitude").number();
        earlier.entrance = entrance_of(source, earlier, grid);
      }
      ++beat;
    }
  });
}

/// Not of the whole result.json, whose dates and times differ when its job is run again. Settled
/// jobs have stored it, so its form stays.
Hash hash_of_taken(const Grid& grid, const Json& result, const FitSpec& fit) {
  const bool had_no_sources =
      result.contains(Json::json_pointer("/beats/0")) && fit.continued_sources.empty();
  Json taken = {grid.spacing, grid.origin, fit.first_defaults,
                had_no_sources || (fit.quadratic && !fit.settings.weight)};
  for (const auto& [place, source] : fit.continued_sources) {
    taken.push_back({place, source.first_center, source.given_alike, source.numbers});
  }
  return checksum(taken.dump());
}

/// A conductivity holds its own grid's error, which only a fit of it can undo. So on another
/// spacing, a job that gives a velocity and does not fit it takes the earlier velocity.
void keep_velocities(const Entry& folder, const Grid& earlier, JobFile& job) {
  for (const std::string& name : job.fit.unfitted) {
    if (!velocity_names.contains(name)) continue;
    FieldSpec& field = job.parameters.at(name);
    if (!job.fit.replaced.at(*field.array()).value().is_velocity) continue;
    ArrayShelf shelf(job);
    const Point spacing = job.grid.spacing ? *job.grid.spacing : find_grid(job, shelf).spacing;
    if (spacing == earlier.spacing) return;
    job.grid.spacing = spacing;  // The velocity's array must not give it.
    job.fit.replaced.erase(*field.array());
    field = earlier_field(folder, velocity_names.at(name), job.arrays);
    field.is_velocity = true;
    job.arrays.grids[*field.array()] = earlier;
  }
}

}  // namespace

void continue_from(const Entry& folder, JobFile& job) {
  const std::optional<Json> result = earlier_result(folder, job.arrays);
  std::optional<Grid> grid;
  if (result) {
    if (has_first_defaults(*result)) job.fit.pinned_as_in = "the fit that it continues";
    job.fit.first_defaults = has_first_defaults(*result) && !job.fit.settings.noise;
    take_sources(folder, *result, job);
    grid = earlier_grid(folder, *result);
    job.arrays.excerpts[result_name(folder)] = hash_of_taken(*grid, *result, job.fit);
    follow_stimuli(job);
  }
  if (job.fit.misfit_only) return;
  const auto take = [&](const std::string& parameter, const std::optional<FieldSpec>& guess) {
    FieldSpec field = earlier_field(folder, parameter, job.arrays);
    if (grid) job.arrays.grids[*field.array()] = *grid;
    job.fit.replaced[*field.array()] = guess;
    return field;
  };
  Names fields = result ? other_fields_to_take(folder, *result, job) : Names();
  job.fit.unfitted = fields;
  for (const fit::Unknown& unknown : job.fit.settings.unknowns) {
    // A factor keeps the first guess that it multiplies, or its bounds and regulariser would move.
    if (unknown.is_factor()) {
      job.fit.continued = take(unknown.targets.front(), std::nullopt);
    } else {
      fields.push_back(unknown.name);
    }
  }
  for (const std::string& name : fields) {
    if (name == fit::fibres_name) {
      job.fibres = take(name, job.fibres);
      for (const std::string& part : fibre_names) job.parameters.erase(part);
    } else {
      job.parameters[name] = take(name, job.parameters[name]);
    }
  }
  if (grid) keep_velocities(folder, *grid, job);
}

}  // namespace adhex::formats
