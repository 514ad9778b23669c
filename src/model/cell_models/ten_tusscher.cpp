// ten Tusscher and Panfilov, "Alternans and spiral breakup in a human ventricular tissue model",
// 2006: the epicardial cell, from the initial state of the Niederer benchmark. Units are mV, ms, mM
// and pA/pF. Gates take Rush-Larsen steps, and the rest Euler steps. A stimulus moves no ions.
#include "model/compile_cell_model.hpp"
#include "model/numbers/inline_math.hpp"
#include "model/numbers/tabulated.hpp"

namespace adhex::model {
namespace ten_tusscher {

using std::get;

// clang-format off
enum State : std::uint8_t {
  voltage, gate_m, gate_h, gate_j, gate_xr1, gate_xr2, gate_xs, gate_r, gate_s, gate_d, gate_f,
  gate_f2, gate_f_cass, receptors, calcium, calcium_sr, calcium_ss, sodium, potassium};
enum Parameter : std::uint8_t {
  g_na, g_k1, g_to, g_kr, g_ks, g_cal, g_bna, g_bca, g_pca, g_pk, p_nak, k_naca, v_rel, v_up,
  k_o, na_o, ca_o};
// clang-format on

constexpr double faraday = 96.485;                   // C/mmol
constexpr double thermal = 8.314 * 310 / faraday;    // RT/F
constexpr double cytoplasm = 16404;                  // um^3
constexpr double reticulum = 1094;                   // um^3
constexpr double subspace = 54.68;                   // um^3
constexpr double amount_per_charge = 185 / faraday;  // The cell has 185 pF.

auto square(const auto& x) { return x * x; }
auto cube(const auto& x) { return x * x * x; }

template <int n>
auto power(const auto& x) {
  if constexpr (n == 1) {
    return x;
  } else if constexpr (n % 2 == 0) {
    return square(power<n / 2>(x));
  } else {
    return x * power<n - 1>(x);
  }
}

/// It falls with v if `width` is positive.
auto sigmoid(const auto& v, double half, double width) { return 1 / (1 + exp((v - half) / width)); }

auto bell(const auto& v, double center, double spread) { return exp(-square(v - center) / spread); }

/// z / (exp(z) - 1), by its series where that is nearly 0 / 0.
auto bernoulli(const auto& z) {
  const auto z2 = z * z;
  const auto even = fma(fma(fma(z2, -1.0 / 1209600, 1.0 / 30240), z2, -1.0 / 720), z2, 1.0 / 12);
  return where(z2 < 0.01, fma(even, z2, fma(z, -0.5, 1)), z / (exp(z) - 1));
}

/// The published rates of h and j have one formula below -40 mV and another above. There the upper
/// exceeds the lower by `gap`, and its slope by `kink`. A loss would be a staircase, and its
/// gradient that of a tread. So two terms within 5 mV close both. Each has a mean of 0, which keeps
/// a front's speed.
auto joined(const auto& v, const auto& lower, const auto& upper, double gap, double kink) {
  constexpr double reach = 5;
  const auto from_below = clamp(1 + (v + 40) / reach, 0, 1);
  const auto from_above = clamp(1 - (v + 40) / reach, 0, 1);
  const auto bridge = [&](const auto& z, double jump) {
    return z * z * (jump * (3 - z) / 4 + kink * reach * (z / 3 - 0.25));
  };
  return where(v < -40.0, lower + bridge(from_below, gap), upper + bridge(from_above, -gap));
}

/// The limit and the rate of m, of h and of j.
auto sodium_gates(const auto& v) {
  const auto tau_m = sigmoid(v, -60, -5) * (0.1 * sigmoid(v, -35, 5) + 0.1 * sigmoid(v, 50, 200));
  const auto rate_h_low =
      0.057 * exp(-(v + 80) / 6.8) + 2.7 * exp(0.079 * v) + 310000 * exp(0.3485 * v);
  const auto rate_h_high = 0.77 / 0.13 * sigmoid(v, -10.66, -11.1);
  const auto rate_j_low = (-25428 * exp(0.2444 * v) - 6.948e-6 * exp(-0.04391 * v)) * (v + 37.78) *
                              sigmoid(v, -79.23, 1 / 0.311) +
                          0.02424 * exp(-0.01052 * v) * sigmoid(v, -40.14, -1 / 0.1378);
  const auto rate_j_high = 0.6 * exp(0.057 * v) * sigmoid(v, -32, -10);
  const auto available = square(sigmoid(v, -71.55, 7.43));
  const auto rate_h = joined(v, rate_h_low, rate_h_high, 0.00490970425496023, -0.0713331170453403);
  const auto rate_j = joined(v, rate_j_low, rate_j_high, 0.000371302079755421, 0.00132985899832239);
  return std::tuple_cat(std::tuple{square(sigmoid(v, -56.86, -9.03)), 1 / tau_m},
                        std::tuple{available, rate_h}, std::tuple{available, rate_j});
}

/// Those of xr1, xr2, xs, r and s.
auto potassium_gates(const auto& v) {
  const auto tau_xr1 = 450 * sigmoid(v, -45, -10) * 6 * sigmoid(v, -30, 11.5);
  const auto tau_xr2 = 3 * sigmoid(v, -60, -20) * 1.12 * sigmoid(v, 60, 20);
  const auto tau_xs = 1400 * sqrt(sigmoid(v, 5, -6)) * sigmoid(v, 35, 15) + 80;
  const auto tau_r = 9.5 * bell(v, -40, 1800) + 0.8;
  const auto tau_s = 85 * bell(v, -45, 320) + 5 * sigmoid(v, 20, 5) + 3;
  return std::tuple_cat(
      std::tuple{sigmoid(v, -26, -7), 1 / tau_xr1}, std::tuple{sigmoid(v, -88, 24), 1 / tau_xr2},
      std::tuple{sigmoid(v, -5, -14), 1 / tau_xs}, std::tuple{sigmoid(v, 20, -6), 1 / tau_r},
      std::tuple{sigmoid(v, -20, 5), 1 / tau_s});
}

/// Those of d, f and f2.
auto calcium_gates(const auto& v) {
  const auto tau_d =
      (1.4 * sigmoid(v, -35, -13) + 0.25) * 1.4 * sigmoid(v, -5, 5) + sigmoid(v, 50, -20);
  const auto late = sigmoid(v, -30, 10);
  const auto tau_f = 1102.5 * bell(v, -27, 225) + 200 * sigmoid(v, 13, -10) + 180 * late + 20;
  const auto tau_f2 = 562 * bell(v, -27, 240) + 31 * sigmoid(v, 25, -10) + 80 * late;
  return std::tuple_cat(std::tuple{sigmoid(v, -8, -7.5), 1 / tau_d},
                        std::tuple{sigmoid(v, -20, 7), 1 / tau_f},
                        std::tuple{0.67 * sigmoid(v, -35, 7) + 0.33, 1 / tau_f2});
}

constexpr int voltage_gates = gate_f2 - gate_m + 1;

/// The places in VoltageTerms after the gates' limits and rates.
enum Term : std::uint8_t {
  plateau = 2 * voltage_gates,  // I_pK's open fraction.
  pumping,                      // I_NaK's factor.
  exchange_in,                  // I_NaCa's factors, for calcium's way in and out.
  exchange_out,
  l_type_entry  // I_CaL's factor for calcium's way in.
};

auto l_type_drive(const auto& v) { return (v - 15) * (2 / thermal); }

/// All that depends on the voltage alone.
struct VoltageTerms {
  static constexpr Pieces pieces{.lo = -128, .hi = 128, .width = 0.5};

  static auto at(const auto& v) {
    const auto u = v / thermal;
    const auto inward = exp(0.35 * u);
    const auto outward = exp((0.35 - 1) * u);
    const auto saturation = 1 + 0.1 * outward;
    return std::tuple_cat(
        sodium_gates(v), potassium_gates(v), calcium_gates(v),
        std::tuple{sigmoid(v, 25, -5.98), 1 / (1 + 0.1245 * exp(-0.1 * u) + 0.0353 * exp(-u)),
                   inward / saturation, outward / saturation, bernoulli(l_type_drive(v))});
  }
};

/// The Rush-Larsen step.
auto relax(const auto& gate, const auto& limit, const auto& rate, double dt) {
  return fma(gate - limit, inline_exp_near_zero(-dt * rate), limit);
}

/// The next values of the gates that follow the voltage.
auto gates(const auto& state, const auto& terms, double dt) {
  return tuple_of<voltage_gates>([&](auto i) {
    return relax(get<gate_m + i>(state), get<2 * i>(terms), get<2 * i + 1>(terms), dt);
  });
}

/// The one gate that follows calcium, with a time constant of 80 / bound + 2.
auto calcium_inactivation(const auto& state, double dt) {
  const auto bound = 1 + square(get<calcium_ss>(state) * (1 / 0.05));
  return relax(get<gate_f_cass>(state), 0.6 / bound + 0.4, bound / (80 + 2 * bound), dt);
}

/// The reversal potential of an ion with one charge. The division can leave the loop.
auto nernst(const auto& outside, const auto& inside) {
  return -thermal * inline_log(inside * (1 / outside));
}

/// V - E_K, V - E_Ks, V - E_Na and V - E_Ca
auto driving_forces(const auto& state, const auto& p) {
  constexpr double permeability = 0.03;  // Of the slow potassium channel, to sodium.
  const auto& v = get<voltage>(state);
  return std::tuple{v - nernst(get<k_o>(p), get<potassium>(state)),
                    v - nernst(get<k_o>(p) + permeability * get<na_o>(p),
                               get<potassium>(state) + permeability * get<sodium>(state)),
                    v - nernst(get<na_o>(p), get<sodium>(state)),
                    v - 0.5 * nernst(get<ca_o>(p), get<calcium>(state))};
}

/// I_K1's open fraction.
auto inward_rectifier(const auto& drive) {
  const auto e = inline_exp(0.02 * drive);
  const auto steep = power<25>(e);
  // alpha / (alpha + beta), with both over their common denominator.
  const auto alpha = 0.1 * (steep + 1);
  const auto beta = (3 * inline_exp(0.0002 * (drive + 100)) + inline_exp(-0.1 * 10) * power<5>(e)) *
                    steep * fma(inline_exp(-0.06 * 200), power<3>(e), 1);
  return alpha / (alpha + beta);
}

/// Of I_Na + I_bNa.
auto sodium_conductance(const auto& state, const auto& p) {
  const auto open = cube(get<gate_m>(state)) * get<gate_h>(state) * get<gate_j>(state);
  return get<g_na>(p) * open + get<g_bna>(p);
}

/// Of I_K1 + I_Kr + I_to + I_pK.
auto potassium_conductance(const auto& state, const auto& p, const auto& terms,
                           const auto& k1_open) {
  const auto rectifiers =
      get<g_k1>(p) * k1_open + get<g_kr>(p) * get<gate_xr1>(state) * get<gate_xr2>(state);
  return sqrt(get<k_o>(p) / 5.4) * rectifiers +
         get<g_to>(p) * get<gate_r>(state) * get<gate_s>(state) +
         get<g_pk>(p) * get<plateau>(terms);
}

/// I_CaL
auto l_type_current(const auto& state, const auto& p, const auto& terms) {
  const auto open =
      get<gate_d>(state) * get<gate_f>(state) * get<gate_f2>(state) * get<gate_f_cass>(state);
  // z exp(z) / (exp(z) - 1) = z / (exp(z) - 1) + z
  const auto& inward = get<l_type_entry>(terms);
  const auto outward = inward + l_type_drive(get<voltage>(state));
  const auto net = 0.25 * get<calcium_ss>(state) * outward - get<ca_o>(p) * inward;
  return 2 * faraday * get<g_cal>(p) * open * net;
}

/// I_bCa + I_pCa
auto calcium_leak_and_pump(const auto& state, const auto& p, const auto& drive) {
  const auto& ca = get<calcium>(state);
  return get<g_bca>(p) * drive + get<g_pca>(p) * ca / (ca + 0.0005);
}

/// I_NaK and I_NaCa
auto exchangers(const auto& state, const auto& p, const auto& terms) {
  const auto& na = get<sodium>(state);
  const auto pump = get<p_nak>(p) * get<k_o>(p) / (get<k_o>(p) + 1) * na / (na + 40);
  const auto most = get<k_naca>(p) / ((cube(87.5) + cube(get<na_o>(p))) * (1.38 + get<ca_o>(p)));
  const auto net = get<ca_o>(p) * get<exchange_in>(terms) * cube(na) -
                   2.5 * cube(get<na_o>(p)) * get<exchange_out>(terms) * get<calcium>(state);
  return std::tuple{pump * get<pumping>(terms), most * net};
}

/// The free concentration after `added` has joined it and a buffer that binds at once.
auto buffered(const auto& free, const auto& added, double buffer, double half) {
  const auto unbound = square(free + half);
  return fma(added, unbound / (unbound + buffer * half), free);
}

/// The receptors and the three concentrations, given the currents into the last two spaces.
auto calcium_handling(const auto& state, const auto& p, const auto& bulk_current,
                      const auto& subspace_current, double dt) {
  const auto& ready = get<receptors>(state);
  const auto& ca = get<calcium>(state);
  const auto& sr = get<calcium_sr>(state);
  const auto& ss = get<calcium_ss>(state);
  const auto load = 2.5 - 1.5 * square(sr) / (square(sr) + square(1.5));
  const auto trigger = 0.15 * square(ss);
  const auto release = get<v_rel>(p) * ready * trigger / (0.06 * load + trigger) * (sr - ss);
  const auto uptake =
      get<v_up>(p) * square(ca) / (square(ca) + square(0.00025)) - 0.00036 * (sr - ca);
  const auto transfer = 0.0038 * (ss - ca);
  const auto into_bulk =
      transfer - reticulum / cytoplasm * uptake - amount_per_charge / 2 / cytoplasm * bulk_current;
  const auto into_subspace = reticulum / subspace * release - cytoplasm / subspace * transfer -
                             amount_per_charge / 2 / subspace * subspace_current;
  return std::tuple{fma(dt, 0.005 * (1 - ready) - 0.045 * load * ss * ready, ready),
                    buffered(ca, dt * into_bulk, 0.2, 0.001),
                    buffered(sr, dt * (uptake - release), 10, 0.3),
                    buffered(ss, dt * into_subspace, 0.4, 0.00025)};
}

}  // namespace ten_tusscher

struct TenTusscher {
  static constexpr CellSummary summary{
      "ten-tusscher", "4", "ten Tusscher-Panfilov 2006 human epicardial cells", 0, 1, 0.02};
  static constexpr auto states = std::to_array<CellState>({{"v", -85.23},
                                                           {"m", 0.00172},
                                                           {"h", 0.7444},
                                                           {"j", 0.7045},
                                                           {"xr1", 0.00621},
                                                           {"xr2", 0.4712},
                                                           {"xs", 0.0095},
                                                           {"r", 2.42e-8},
                                                           {"s", 0.999998},
                                                           {"d", 3.373e-5},
                                                           {"f", 0.7888},
                                                           {"f2", 0.9755},
                                                           {"f_cass", 0.9953},
                                                           {"r_prime", 0.9073},
                                                           {"ca_i", 0.000126},
                                                           {"ca_sr", 3.64},
                                                           {"ca_ss", 0.00036},
                                                           {"na_i", 8.604},
                                                           {"k_i", 136.89}});
  static constexpr auto parameters = std::to_array<CellParameter>(
      {{"g_na", "nS/pF", 14.838, positive, "fast sodium conductance"},
       {"g_k1", "nS/pF", 5.405, not_negative, "inward rectifier conductance"},
       {"g_to", "nS/pF", 0.294, not_negative, "transient outward conductance"},
       {"g_kr", "nS/pF", 0.153, not_negative, "rapid delayed rectifier conductance"},
       {"g_ks", "nS/pF", 0.392, not_negative, "slow delayed rectifier conductance"},
       {"g_cal", "l/F/s", 0.0398, not_negative, "L-type calcium permeability"},
       {"g_bna", "nS/pF", 0.00029, not_negative, "background sodium conductance"},
       {"g_bca", "nS/pF", 0.000592, not_negative, "background calcium conductance"},
       {"g_pca", "pA/pF", 0.1238, not_negative, "largest current of the calcium pump"},
       {"g_pk", "nS/pF", 0.0146, not_negative, "plateau potassium conductance"},
       {"p_nak", "pA/pF", 2.724, not_negative, "largest current of the sodium-potassium pump"},
       {"k_naca", "pA/pF", 1000, not_negative, "largest current of the sodium-calcium exchanger"},
       {"v_rel", "1/ms", 0.102, not_negative, "rate of calcium release from the reticulum"},
       {"v_up", "mM/ms", 0.006375, not_negative, "largest uptake of calcium by the reticulum"},
       {"k_o", "mM", 5.4, positive, "extracellular potassium"},
       {"na_o", "mM", 140, positive, "extracellular sodium"},
       {"ca_o", "mM", 2, positive, "extracellular calcium"}});

  static auto step(const auto& state, const auto& parameter, double dt) {
    using namespace ten_tusscher;
    // In this order, each long chain of operations has independent work beside it. GCC would keep
    // a const tuple in memory.
    auto [k_drive, ks_drive, na_drive, ca_drive] = driving_forces(state, parameter);
    auto terms = tabulated<VoltageTerms>(get<voltage>(state));
    const auto k1_open = inward_rectifier(k_drive);
    const auto f_cass = calcium_inactivation(state, dt);
    auto moved = gates(state, terms, dt);
    auto [pump, exchanger] = exchangers(state, parameter, terms);
    const auto l_type = l_type_current(state, parameter, terms);
    const auto by_calcium = calcium_leak_and_pump(state, parameter, ca_drive) - 2 * exchanger;
    auto stores = calcium_handling(state, parameter, by_calcium, l_type, dt);
    const auto slow = get<g_ks>(parameter) * square(get<gate_xs>(state)) * ks_drive;
    const auto by_sodium = sodium_conductance(state, parameter) * na_drive + 3 * (pump + exchanger);
    const auto by_potassium =
        potassium_conductance(state, parameter, terms, k1_open) * k_drive + slow - 2 * pump;
    const double dilution = dt * amount_per_charge / cytoplasm;
    return std::tuple_cat(
        std::tuple{fma(-dt, by_sodium + by_potassium + by_calcium + l_type, get<voltage>(state))},
        moved, std::tuple{f_cass}, stores,
        std::tuple{fma(-dilution, by_sodium, get<sodium>(state)),
                   fma(-dilution, by_potassium, get<potassium>(state))});
  }

  static double stiffness(const auto& parameter) { return std::get<ten_tusscher::g_na>(parameter); }

  static std::optional<CellBand> band(const auto& parameter, double threshold) {
    const auto values = std::apply([](auto... each) { return std::array{each...}; }, parameter);
    for (std::size_t i = 0; i < values.size(); ++i) {
      const double factor = values[i] / parameters[i].fallback;
      const bool shapes_rest =
          i == ten_tusscher::g_na || i == ten_tusscher::g_k1 || i >= ten_tusscher::k_o;
      if (factor > 1.5 || (shapes_rest && factor < 0.45)) return std::nullopt;
    }
    if (threshold < -40 || threshold > 0) return std::nullopt;
    CellBand band{.floor = 1e-12, .wait = 4, .lengths = 20};
    const bool brisk = values[ten_tusscher::g_na] >= 14 && values[ten_tusscher::k_o] <= 6;
    if (brisk) band.least_speed = 1.2;
    return band;
  }
};

ADHEX_CELL_MODEL(TenTusscher)

}  // namespace adhex::model
