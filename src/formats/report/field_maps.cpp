#include "formats/report/field_maps.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "fit/trust.hpp"
#include "formats/job_file.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

/// A fit's last smoothing moves most cells just off their bound.
constexpr double near_bound = 0.01;

struct Velocity {
  const char* name;
  const char* conductivity;
  const char* direction;
};
constexpr std::array velocities{Velocity{"velocity_l", "sigma_l", " along the fibres"},
                                Velocity{"velocity_t", "sigma_t", " across the fibres"}};

bool same(const Picture& one, const Picture& other) {
  return std::ranges::equal(one, other, [](double a, double b) { return !(a < b || b < a); });
}

class FieldMaps {
 public:
  FieldMaps(const Result& result, const Samples& samples, const Canvases& canvases)
      : result_(result), samples_(samples), canvases_(canvases) {
    if (canvases.contains("trust")) trust_ = picture("trust");
  }

  Maps all() && {
    if (has_velocities(canvases_)) add_velocities();
    for (const model::ParameterInfo& info : equation_of(result_.job.problem).info().parameters) {
      if (canvases_.contains(info.name) && info.name == fibre_names[0]) add_fibres();
      if (canvases_.contains(info.name) && std::ranges::count(fibre_names, info.name) == 0) {
        add_field(info.name, {info.name, info.unit}, info.name);
      }
      if (!canvases_.contains(model::gradient_name(info.name))) continue;
      const Picture gradient = picture(model::gradient_name(info.name));
      maps_.push_back({"∂ loss / ∂ " + info.name, "", gradient, Scale::about_zero(gradient)});
    }
    if (!trust_.empty()) {
      maps_.push_back({.title = "Trust: 0 is not shown by the data, and 1 is fixed by them",
                       .values = trust_,
                       .scale = {0, 1},
                       .on_surface = true});
    }
    return std::move(maps_);
  }

 private:
  Picture picture(const std::string& name) const { return samples_.of_output(canvases_.at(name)); }

  void add_velocities() {
    const bool isotropic = canvases_.contains(velocities[0].name) &&
                           canvases_.contains(velocities[1].name) &&
                           same(picture(velocities[0].name), picture(velocities[1].name));
    for (const auto& [name, conductivity, direction] : velocities) {
      if (!canvases_.contains(name)) continue;
      add_field(name, {std::string("Conduction velocity") + (isotropic ? "" : direction), "m/s"},
                conductivity);
      if (isotropic) break;
    }
  }

  /// `map` has its title and unit. `parameter` is the one whose bounds hold it.
  void add_field(const std::string& name, Map map, const std::string& parameter) {
    map.values = picture(name);
    map.title += remark_on(parameter);
    map.trust = trust_of(parameter);
    map.scale = scale_of_trusted(map.values, map.trust);
    map.hatched = on_bound(parameter);
    map.hatching = "within 1% of a bound";
    map.on_surface = true;
    map.summarised = !is_held(parameter);
    maps_.push_back(map);
    if (!canvases_.contains(name + "_low") || !canvases_.contains(name + "_high")) return;
    Picture width = picture(name + "_high");
    std::ranges::transform(width, picture(name + "_low"), width.begin(), std::minus());
    maps_.push_back(
        {map.title + ": the width of its 90% interval", map.unit, width, Scale::spanning(width)});
  }

  /// The one that moves it, or null.
  const fit::Unknown* unknown_of(const std::string& parameter) const {
    const std::vector<fit::Unknown>& unknowns = result_.job.fit.unknowns;
    const auto unknown = std::ranges::find_if(unknowns, [&](const fit::Unknown& one) {
      return std::ranges::count(one.targets, parameter) > 0;
    });
    return unknown == unknowns.end() ? nullptr : &*unknown;
  }

  /// Whether it is an earlier fit's, and only written out again. This fit's trust is not its own.
  bool is_held(const std::string& parameter) const {
    return !result_.job.fit.unknowns.empty() && canvases_.contains(parameter) &&
           unknown_of(parameter) == nullptr;
  }

  std::string remark_on(const std::string& parameter) const {
    return is_held(parameter) ? " (held from an earlier fit, whose report has its trust)" : "";
  }

  Picture trust_of(const std::string& parameter) const {
    if (is_held(parameter)) return {};
    const fit::Unknown* unknown = unknown_of(parameter);
    if (unknown == nullptr) return trust_;
    const std::string own = fit::trust_name_of(result_.job.fit, *unknown);
    return canvases_.contains(own) ? picture(own) : trust_;
  }

  static Scale scale_of_trusted(const Picture& values, const Picture& trust) {
    Values trusted;
    for (std::size_t i = 0; i < trust.size(); ++i) {
      if (trust[i] >= least_trust) trusted.push_back(values[i]);
    }
    return Scale::spanning(trusted.empty() ? values : trusted);
  }

  /// A factor is the field over its first guess, so it is not known if that input is lost.
  Picture on_bound(const std::string& parameter) const {
    const fit::Unknown* unknown = unknown_of(parameter);
    if (unknown == nullptr || !canvases_.contains(parameter)) return {};
    Picture values = picture(parameter);
    if (unknown->is_factor()) {
      if (!result_.job.inputs.contains(fit::guess_name(parameter))) return {};
      try {
        std::ranges::transform(values,
                               samples_.of_input(fit::guess_name(parameter), Samples::Reach::all),
                               values.begin(), std::divides());
      } catch (const PieceLost&) {
        return {};
      }
    }
    for (double& value : values) {
      const auto is_at = [&](double bound) {
        const double size =
            unknown->is_logarithmic() ? bound : unknown->bounds[1] - unknown->bounds[0];
        return std::abs(value - bound) <= near_bound * size;
      };
      value = std::ranges::any_of(unknown->bounds, is_at) ? 1 : 0;
    }
    return values;
  }

  /// Their angle from each plane's horizontal axis, which is the same for f and -f.
  void add_fibres() {
    const std::array parts{picture(fibre_names[0]), picture(fibre_names[1]),
                           picture(fibre_names[2])};
    Picture angles(samples_.size(), NAN);
    for (std::size_t plane = 0; plane < samples_.planes().size(); ++plane) {
      const auto [across, up] = samples_.planes()[plane].axes;
      for (std::size_t i = samples_.first_of(plane); i < samples_.first_of(plane + 1); ++i) {
        angles[i] = std::atan(parts[up][i] / parts[across][i]) * 180 / std::numbers::pi;
      }
    }
    maps_.push_back({.title = "The fibres' angle in each plane" + remark_on(fibre_names[0]),
                     .unit = "degrees",
                     .values = angles,
                     .scale = Scale::about_zero(angles),
                     .trust = trust_of(fibre_names[0])});
  }

  const Result& result_;
  const Samples& samples_;
  const Canvases& canvases_;
  Picture trust_;
  Maps maps_;
};

}  // namespace

bool has_velocities(const Canvases& canvases) {
  return std::ranges::any_of(velocities,
                             [&](const Velocity& one) { return canvases.contains(one.name); });
}

Maps field_maps(const Result& result, const Samples& samples, const Canvases& canvases) {
  return FieldMaps(result, samples, canvases).all();
}

}  // namespace adhex::formats
