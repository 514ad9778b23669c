#include "kriging/predicted_map.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hash.hpp"
#include "base/numerics.hpp"
#include "kriging/delays.hpp"
#include "kriging/doubted_points.hpp"
#include "kriging/layers.hpp"
#include "kriging/process.hpp"
#include "kriging/shares.hpp"

namespace adhex::kriging {
namespace {

constexpr double fewest_nodes = 8192;
constexpr double most_nodes = 1 << 18;

/// More points than this show the delays themselves, and random ones add nothing.
constexpr int most_points_with_waves = 500;
constexpr int waves_of_a_length = 32;

constexpr int most_in_ball = 128;

/// Where the fit leaves only noise, the map is little more than the fit, and more work gains
/// nothing. On real maps, the brief effort loses 5%.
struct Effort {
  int samples;         ///< From which a covariance is learnt,
  int tries;           ///< and how many covariances are tried.
  int left_out;        ///< The most points that are.
  int neighbours;      ///< How many of its nearest points a node in a gap reads.
  double least_share;  ///< With less, the interpolators get none, and are not computed.
};
constexpr Effort brief{3, 14, 64, 3, 0.2};
constexpr Effort thorough{10, 30, 256, 10, 0.02};

/// In the share of physics. The rest goes to the beat without its detail.
constexpr double share_of_detail = 0.75;

/// The columns of a table of predictions, and the processes that make them. `detailed` has the
/// covariance of `plain`, since the fit's own residuals are too small to show one.
enum Member : std::uint8_t { plain, interpolator, spline, detailed };
constexpr std::array all_members{plain, interpolator, spline};

/// Sizes are in deviations of the recorded times, and lengths in the points' RMS radius.
std::vector<Term> terms_of(Member member, int waves) {
  using enum Term::Kind;
  if (member == interpolator) {
    return {{.kind = smooth, .size = 1, .length = 1.2, .sheared = true},
            {.kind = rough, .size = 0.05, .length = 0.5},
            {.kind = noise, .size = 0.03}};
  }
  // Nearly a cubic spline. The likelihood takes an infarct's steep rim for noise, and this doesn't.
  if (member == spline)
    return {{.kind = smooth, .size = 1, .length = 2}, {.kind = noise, .size = 0.0005}};
  std::vector<Term> terms{
      {.kind = delays, .size = 0.3, .doubt = 0.5, .columns = uniform_delays},
      {.kind = smooth, .size = 0.05, .length = 0.17, .duration = 0.35, .sheared = true},
      {.kind = rough, .size = 0.02, .length = 0.5, .duration = 1},
      {.kind = noise, .size = 0.03}};
  for (int first = uniform_delays; first < uniform_delays + 2 * waves; first += waves)
    terms.push_back({delays, 0.15, 1, first, waves});
  return terms;
}

double median_of(std::vector<double> values) {
  std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
  return values[values.size() / 2];
}

/// The mean of some values, and their RMS distance from it, or 1 if they are all alike.
struct Scatter {
  Eigen::RowVectorXd mean;
  double size = 1;

  explicit Scatter(const Matrix& rows) : mean(rows.colwise().mean()) {
    const double square = (rows.rowwise() - mean).squaredNorm() / static_cast<double>(rows.rows());
    if (square > 1e-12) size = std::sqrt(square);
  }
};

/// Student's for 95%, by Cornish and Fisher. The covariance takes half of the points' freedom.
double quantile_for(int points) {
  const double freedom = std::max(points / 2.0, 2.0);
  return 1.644854 + (1.52377 + (1.42020 + 0.98297 / freedom) / freedom) / freedom;
}

/// Some places with their simulated times, in ms.
struct Sites {
  Eigen::MatrixX3d positions;
  Vector simulated;
  Vector plain;  ///< Without the fitted detail.
  Matrix delays;
};

/// Times from the recording's mean, and their variances, all in its deviations.
struct Predictions {
  Eigen::MatrixX4d means;  ///< By Member.
  Eigen::MatrixX2d variances;

  explicit Predictions(Eigen::Index count)
      : means(count, 4), variances(Eigen::MatrixX2d::Zero(count, 2)) {}

  /// Of a blend: its members' own, and their disagreement.
  Vector variances_with(const Eigen::Vector4d& shares) const {
    const double physics = shares[plain] + shares[detailed];
    const Vector blend = means * shares;  // Within the next line, Eigen would redo it for each row.
    return variances * Eigen::Vector2d(physics, 1 - physics) +
           (means.colwise() - blend).cwiseAbs2() * shares;
  }
};

class Mapper {
 public:
  Mapper(const Lattice& lattice, std::vector<RecordedPoint> points, const Effort& effort,
         const ForEach& for_each)
      : lattice_(lattice),
        effort_(effort),
        for_each_(for_each),
        points_(std::move(points)),
        cloud_(places_of(points_)),
        space_(Eigen::Map<const Eigen::Matrix3Xd>(cloud_[0].data(), 3, cloud_.size()).transpose()),
        times_(of_points(&RecordedPoint::time)),
        time_(times_),
        waves_(cloud_.size() <= most_points_with_waves ? waves_of_a_length : 0),
        plain_delays_(delays_without_detail(lattice)),
        delays_(random_delays(lattice, std::array{0.15 * space_.size, 0.7 * space_.size}, waves_)),
        recorded_(recorded_sites()),
        front_(recorded_.plain),
        mean_delays_(recorded_.delays.colwise().mean()),
        offsets_((times_ - recorded_.plain).mean(), (times_ - recorded_.simulated).mean()),
        places_(normalised(recorded_)) {
    const Vector weights = of_points(&RecordedPoint::weight);
    places_.noise = median_of({weights.begin(), weights.end()}) * weights.cwiseInverse();
    const Eigen::MatrixX4d values = (-trends(recorded_)).colwise() + scaled(times_);
    processes_.emplace_back(terms_of(plain, waves_), places_,
                            values(Eigen::all, Rows{plain, detailed}));
    for (const Member member : {interpolator, spline})
      processes_.emplace_back(terms_of(member, 0), places_, values.col(member));
    const std::vector<Rows> samples = samples_of(cloud_, effort.samples);
    in_parallel(2, [&](std::size_t member) { processes_[member].learn(samples, effort.tries); });
  }

  PredictedMap map(const std::vector<RecordedPoint>& held_out) const {
    std::vector<double> tested;
    const Predictions left_out = cross_validate(tested);
    const Eigen::MatrixX3d errors =
        left_out.means.leftCols<3>().colwise() - scaled(times_.head(left_out.means.rows()));
    Eigen::Vector3d best = shares_for(errors, {0.6, 0.2, 0.2});
    const bool interpolates = 1 - best[plain] >= effort_.least_share;
    if (!interpolates) best = {1, 0, 0};
    const Eigen::Vector3d without = shares_for(errors, {0, 0.5, 0.5});
    const Eigen::Vector4d shares(best[plain] * (1 - share_of_detail), best[interpolator],
                                 best[spline], best[plain] * share_of_detail);
    const Predictions nodes =
        predict_nodes(std::span(all_members).first(interpolates || !held_out.empty() ? 3 : 1));
    Vector means = nodes.means * shares;
    Vector variances = nodes.variances_with(shares);
    if (interpolates) fade(nodes, kept_shares(std::ranges::max(tested)), means, variances);
    const Vector corrections = corrections_of(std::move(means));
    const std::vector<double> lags = lags_of_layers(lattice_, cloud_, for_each_);
    variances += (Eigen::Map<const Vector>(lags.data(), std::ssize(lags)) / time_.size).cwiseAbs2();
    const Vector widths = half_widths(variances);
    PredictedMap map{{corrections.begin(), corrections.end()}, {widths.begin(), widths.end()}};
    map.scores = {.physics = best[plain],
                  .points = cloud_.size(),
                  .taken_back = static_cast<int>(
                      std::ranges::count(points_, true, &RecordedPoint::set_aside)),
                  .cross_validated = errors_of(
                      time_.size * errors * best, time_.size * errors * without,
                      half_widths(left_out.variances_with({best[0], best[1], best[2], 0})))};
    if (held_out.empty()) return map;
    const Vector interpolated = corrections_of(nodes.means.leftCols<3>() * without);
    Eigen::MatrixX3d found(held_out.size(), 3);
    for (int i = 0; i < found.rows(); ++i) {
      const Lattice::Reading reading = lattice_.reading_at(held_out[i].place);
      const double residual = simulated_at(held_out[i], reading) - held_out[i].time;
      found.row(i) << residual + reading.of(corrections), residual + reading.of(interpolated),
          reading.of(widths);
    }
    map.scores.held_out = errors_of(found.col(0), found.col(1), found.col(2));
    return map;
  }

 private:
  static Errors errors_of(const Vector& map, const Vector& interpolation, const Vector& widths) {
    const auto count = static_cast<double>(map.size());
    return {static_cast<int>(map.size()), std::sqrt(map.squaredNorm() / count),
            std::sqrt(interpolation.squaredNorm() / count),
            static_cast<double>((map.array().abs() <= widths.array()).count()) / count};
  }

  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) const {
    for_each_(count, [&](std::size_t i) {
      const FlushSubnormals flush;
      work(i);
    });
  }

  Vector of_points(double RecordedPoint::*member) const {
    return Vector::NullaryExpr(cloud_.size(), [&](Eigen::Index i) { return points_[i].*member; });
  }
  Vector scaled(const Vector& times) const { return (times.array() - time_.mean[0]) / time_.size; }
  Vector half_widths(const Vector& variances) const {
    return quantile_for(cloud_.size()) * time_.size * variances.cwiseSqrt();
  }
  Vector corrections_of(Vector means) const {
    for (int node = 0; node < lattice_.size(); ++node)
      means[node] = time_.mean[0] - lattice_[node].time + time_.size * means[node];
    return means;
  }

  double simulated_at(const RecordedPoint& point, const Lattice::Reading& reading) const {
    return std::isnan(point.simulated) ? lattice_.time_at(reading) : point.simulated;
  }

  Sites sites(Eigen::Index count) const {
    return {Eigen::MatrixX3d(count, 3), Vector(count), Vector(count),
            Matrix::Zero(count, delays_.cols())};
  }

  Sites recorded_sites() const {
    Sites made = sites(cloud_.size());
    for (int i = 0; i < cloud_.size(); ++i) {
      const Lattice::Reading reading = lattice_.reading_at(cloud_[i]);
      made.positions.row(i) = Eigen::RowVector3d(cloud_[i].data());
      made.simulated[i] = simulated_at(points_[i], reading);
      made.plain[i] = made.simulated[i] + reading.of(plain_delays_);
      for (int k = 0; k < reading.count; ++k)
        made.delays.row(i) += reading.weights[k] * delays_.row(reading.nodes[k]);
    }
    return made;
  }

  Sites sites_of(std::span<const int> nodes) const {
    Sites made = sites(std::ssize(nodes));
    for (int i = 0; i < std::ssize(nodes); ++i) {
      made.positions.row(i) = Eigen::RowVector3d(lattice_.position(nodes[i]).data());
      made.simulated[i] = lattice_[nodes[i]].time;
      made.plain[i] = made.simulated[i] + plain_delays_[nodes[i]];
      made.delays.row(i) = delays_.row(nodes[i]);
    }
    return made;
  }

  Places normalised(const Sites& sites) const {
    Places places{.noise = Vector::Ones(sites.plain.size()),
                  .delays = (sites.delays.rowwise() - mean_delays_) / time_.size};
    places.where.resize(sites.plain.size(), 4);
    places.where << (sites.positions.rowwise() - space_.mean) / space_.size,
        (sites.plain.array() - front_.mean[0]) / front_.size;
    return places;
  }

  /// What each member would predict with no point nearby.
  Eigen::MatrixX4d trends(const Sites& sites) const {
    Eigen::MatrixX4d means = Eigen::MatrixX4d::Zero(sites.plain.size(), 4);
    means.col(plain) = scaled(sites.plain.array() + offsets_[0]);
    means.col(detailed) = scaled(sites.simulated.array() + offsets_[1]);
    return means;
  }

  /// Adds to the trends in those `rows` of `into`.
  void krige(std::span<const Member> members, const Rows& from, const Places& wanted,
             const Rows& rows, Predictions& into) const {
    const Places known = places_[from];
    for (const Member member : members) {
      const Estimates found = processes_[member].predict(from, known, wanted, member != spline);
      into.means.col(member)(rows) += found.means.col(0);
      if (member == plain) into.means.col(detailed)(rows) += found.means.col(1);
      if (member != spline) into.variances.col(member)(rows) = found.variances;
    }
  }

  /// How far some nodes that have no point of their own lie from the nearest, in mm.
  std::vector<double> gaps() const {
    std::vector<double> found;
    for (std::uint64_t i = 0; i < 1024 && std::ssize(found) < effort_.left_out; ++i) {
      const Point place = lattice_.position(static_cast<int>(mix(i + 1) % lattice_.size()));
      const double gap = cloud_.gap(place, cloud_.nearest(place, 1)[0]);
      if (gap > 0.7 * lattice_.spacing()) found.push_back(gap);
    }
    return found.empty() ? std::vector{0.0} : found;
  }

  /// The interpolators have earned their shares only as far from the points as they were `tested`.
  /// Further off they know only the mean time, so their shares fade. They also do where the way
  /// through the tissue is a detour, since the points that seem near lie in another wall.
  Eigen::ArrayXd kept_shares(double tested) const {
    constexpr double detour = 1.15;  // Steps between neighbours are up to that much longer.
    const double slack = lattice_.spacing();
    const std::vector<double> distances =
        lattice_.distances_from(places_of(points_), 2 * (tested + slack));
    const auto kept_at = [&](const Point& place, double distance) {
      if (distance <= slack || !std::isfinite(distance)) return distance <= slack ? 1.0 : 0.0;
      const double straight = cloud_.gap(place, cloud_.nearest(place, 1)[0]);
      const double excess =
          std::max(distance / (tested + slack), (distance - detour * straight) / slack);
      return std::clamp(2 - excess, 0.0, 1.0);
    };
    Eigen::ArrayXd kept(lattice_.size());
    for (int node = 0; node < lattice_.size(); ++node)
      kept[node] = kept_at(lattice_.position(node), distances[node]);
    return kept;
  }

  /// Mixes so much of each node's blend with the physics alone.
  static void fade(const Predictions& nodes, const Eigen::ArrayXd& kept, Vector& means,
                   Vector& variances) {
    const Eigen::Vector4d physics(1 - share_of_detail, 0, 0, share_of_detail);
    const Eigen::ArrayXd alone = nodes.means * physics;
    variances = kept * variances.array() + (1 - kept) * (nodes.variances_with(physics).array() +
                                                         kept * (means.array() - alone).square());
    means = kept * means.array() + (1 - kept) * alone;
  }

  /// Predicts the first points, each without those that are nearer than one of the map's gaps.
  /// `tested` gets the mm from each to the nearest point that it was predicted from.
  Predictions cross_validate(std::vector<double>& tested) const {
    const std::vector<double> radii = gaps();
    Predictions found(std::min(cloud_.size(), effort_.left_out));
    tested.resize(found.means.rows());
    found.means = trends(recorded_).topRows(found.means.rows());
    in_parallel(found.means.rows(), [&](std::size_t turn) {
      const int point = static_cast<int>(turn);
      const auto gap = [&](int other) { return cloud_.gap(cloud_[point], other); };
      Rows ball = cloud_.nearest(cloud_[point], std::clamp(cloud_.size() / 4, 1, most_in_ball));
      const double radius = 0.999 * radii[turn % radii.size()];
      std::erase_if(ball, [&](int other) { return gap(other) >= radius; });
      Rows from = cloud_.around(cloud_[point], static_cast<int>(ball.size()) + 24, 8);
      std::erase_if(
          from, [&](int other) { return other == point || std::ranges::count(ball, other) > 0; });
      tested[turn] = from.empty() ? 0 : gap(std::ranges::min(from, {}, gap));
      krige(all_members, from, places_[{point}], {point}, found);
    });
    return found;
  }

  /// Each place's nearest are among them, so that tiles agree where they meet. Far points
  /// matter only in a gap.
  Rows points_for(const Eigen::MatrixX3d& tile) const {
    const auto place = [](const Eigen::RowVector3d& row) { return Point{row[0], row[1], row[2]}; };
    const Point middle = place(tile.colwise().mean());
    if (cloud_.size() <= most_taken_whole) return cloud_.around(middle, cloud_.size(), 1);
    Rows points;
    bool has_gap = false;
    for (const auto& row : tile.rowwise()) {
      Rows near = cloud_.nearest(place(row), 3);
      if (cloud_.gap(place(row), near[0]) > 1.5 * lattice_.spacing()) {
        near = cloud_.nearest(place(row), effort_.neighbours);
        has_gap = true;
      }
      std::ranges::copy(near, std::back_inserter(points));
    }
    if (has_gap)
      std::ranges::copy(cloud_.around(middle, 24, effort_.neighbours + 6),
                        std::back_inserter(points));
    std::ranges::sort(points);
    points.erase(std::ranges::unique(points).begin(), points.end());
    return points;
  }

  Predictions predict_nodes(std::span<const Member> members) const {
    const int count = cloud_.size() <= most_taken_whole
                          ? 256
                          : std::clamp(24 * (lattice_.size() / cloud_.size()), 48, 256);
    const std::vector<Rows> tiles = lattice_.tiles(count);
    Predictions found(lattice_.size());
    in_parallel(tiles.size(), [&](std::size_t turn) {
      const Rows& nodes = tiles[turn];
      const Sites wanted = sites_of(nodes);
      found.means(nodes, Eigen::all) = trends(wanted);
      krige(members, points_for(wanted.positions), normalised(wanted), nodes, found);
    });
    return found;
  }

  const Lattice& lattice_;
  const Effort& effort_;
  const ForEach& for_each_;
  std::vector<RecordedPoint> points_;
  Cloud cloud_;
  Scatter space_;
  Vector times_;
  Scatter time_;
  int waves_;
  Vector plain_delays_;
  NodeTable delays_;
  Sites recorded_;
  Scatter front_;
  Eigen::RowVectorXd mean_delays_;
  Eigen::Vector2d offsets_;  ///< From the plain and the detailed beat to the recording.
  Places places_;
  std::vector<Process> processes_;  ///< By Member.
};

/// Whether the fit leaves only noise, or next to nothing.
bool is_explained(const std::vector<RecordedPoint>& points, bool has_pattern) {
  constexpr double slight = 0.05;  // ms
  if (std::ranges::any_of(points, &RecordedPoint::set_aside)) return false;
  double squares = 0;
  for (const RecordedPoint& point : points) {
    if (point.screened) squares += (point.time - point.simulated) * (point.time - point.simulated);
  }
  const double rms = std::sqrt(squares / static_cast<double>(points.size()));
  return rms < (has_pattern ? slight : INFINITY);
}

}  // namespace

std::vector<Point> places_of(const std::vector<RecordedPoint>& points) {
  std::vector<Point> places;
  for (const RecordedPoint& point : points) places.push_back(point.place);
  return places;
}

Index stride_for(const Grid& grid, std::uint64_t tissue_cells, const Evidence& evidence) {
  std::vector<Point> places = places_of(evidence.points);
  const fit::PointTree tree(places);
  std::vector<double> squares;
  for (std::uint32_t i = 0; i < std::min<std::size_t>(places.size(), 255); ++i) {
    std::array<fit::PointTree::Found, 1> found;
    tree.find_nearest(places[i], found, i);
    squares.push_back(found[0].first);
  }
  const double wanted = std::sqrt(median_of(squares)) / 2;
  const auto nodes_at = [&](const Index& stride) {
    auto nodes = static_cast<double>(tissue_cells);
    for (int axis = 0; axis < 3; ++axis) nodes /= stride[axis];
    return nodes;
  };
  for (Index stride{1, 1, 1};;) {
    double finest = INFINITY;
    for (int axis = 0; axis < 3; ++axis) {
      if (stride[axis] < grid.shape[axis])
        finest = std::min(finest, (stride[axis] + 1) * grid.spacing[axis]);
    }
    Index next = stride;
    for (int axis = 0; axis < 3; ++axis) {
      if (stride[axis] < grid.shape[axis] && (stride[axis] + 1) * grid.spacing[axis] <= finest)
        ++next[axis];
    }
    if (nodes_at(stride) <= most_nodes && (finest > wanted || nodes_at(next) < fewest_nodes))
      return stride;
    stride = next;
  }
}

PredictedMap predict_map(const Lattice& lattice, const Evidence& evidence,
                         const ForEach& for_each) {
  const FlushSubnormals flush;
  std::vector<RecordedPoint> points = believed_points(evidence);
  const Effort& effort = is_explained(points, evidence.has_pattern) ? brief : thorough;
  return Mapper(lattice, std::move(points), effort, for_each).map(evidence.held_out);
}

}  // namespace adhex::kriging
