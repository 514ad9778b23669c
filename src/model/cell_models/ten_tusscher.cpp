// ten Tusscher and Panfilov, "Alternans and spiral breakup in a human ventricular tissue model",
// 2006: the epicardial cell, from the initial state of the Niederer benchmark. Units are mV, ms, mM
// and pA/pF. Gates take Rush-Larsen steps, and the rest Euler steps. A stimulus moves no ions.
#include "model/compile_cell_model.hpp"
#include "model/numbers/fraction.hpp"
#include "model/numbers/inline_math.hpp"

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

/// 1 + exp((v - half) / width): one over a sigmoid, which falls with v if `width` is positive.
auto boltzmann(const auto& v, double half, double width) {
  return 1 + inline_exp(fma(v, 1 / width, -half / width));
}

/// Most sigmoids of the voltage have a width that divides this, in mV.
constexpr int common_width = 840;

/// exp(v / common_width) and its inverse.
template <class N>
struct Growth {
  N rising, falling;
};

template <class N>
Growth<N> growth_at(const N& v) {
  const auto rising = inline_exp(v * (1.0 / common_width));
  return {rising, 1 / rising};
}

/// The same as above, by a power in place of an exponential.
template <int width>
auto boltzmann(const auto& growth, double half) {
  static_assert(common_width % width == 0);
  constexpr int n = common_width / (width > 0 ? width : -width);
  return fma(inline_exp(-half / width), power<n>(width > 0 ? growth.rising : growth.falling), 1);
}

auto bell(const auto& v, double center, double spread) {
  return inline_exp(square(v - center) * (-1 / spread));
}

/// z / (exp(z) - 1), by its series where that is nearly 0 / 0.
auto bernoulli(const auto& z, const auto& exp_z) {
  const auto z2 = z * z;
  const auto even = fma(fma(fma(z2, -1.0 / 1209600, 1.0 / 30240), z2, -1.0 / 720), z2, 1.0 / 12);
  return where(z2 < 0.01, fma(even, z2, fma(z, -0.5, 1)), z / (exp_z - 1));
}

/// The Rush-Larsen step, with one division for the two fractions.
auto relax(const auto& gate, const auto& limit, const auto& tau, double dt) {
  const auto inverse = 1 / (limit.bottom * tau.top);
  const auto target = limit.top * tau.top * inverse;
  return fma(gate - target, inline_exp(-dt * tau.bottom * (limit.bottom * inverse)), target);
}

auto sodium_gates(const auto& state, const auto& e, double dt) {
  const auto& v = get<voltage>(state);
  const auto tau_m = (over(0.1, boltzmann<5>(e, -35)) + over(0.1, boltzmann(v, 50, 200))) *
                     over(1.0, boltzmann<-5>(e, -60));
  const auto rate_h_low = 0.057 * inline_exp((v + 80) * (-1 / 6.8)) + 2.7 * inline_exp(0.079 * v) +
                          310000 * inline_exp(0.3485 * v);
  const auto rate_j_low =
      over((-25428 * inline_exp(0.2444 * v) - 6.948e-6 * inline_exp(-0.04391 * v)) * (v + 37.78),
           boltzmann(v, -79.23, 1 / 0.311)) +
      over(0.02424 * inline_exp(-0.01052 * v), boltzmann(v, -40.14, -1 / 0.1378));
  const auto rate_j_high = over(0.6 * inline_exp(0.057 * v), boltzmann<-10>(e, -32));
  const auto rate_j = where(v < -40.0, rate_j_low, rate_j_high);
  const auto tau_h =
      where(v < -40.0, over(1.0, rate_h_low), over(boltzmann(v, -10.66, -11.1), 0.77 / 0.13));
  const auto available = over(1.0, square(boltzmann(v, -71.55, 7.43)));
  return std::tuple{
      relax(get<gate_m>(state), over(1.0, square(boltzmann(v, -56.86, -9.03))), tau_m, dt),
      relax(get<gate_h>(state), available, tau_h, dt),
      relax(get<gate_j>(state), available, over(rate_j.bottom, rate_j.top), dt)};
}

auto potassium_gates(const auto& state, const auto& e, double dt) {
  const auto& v = get<voltage>(state);
  const auto tau_xr1 = over(450.0 * 6, boltzmann<-10>(e, -45) * boltzmann(v, -30, 11.5));
  const auto tau_xr2 = over(3 * 1.12, boltzmann<-20>(e, -60) * boltzmann<20>(e, 60));
  const auto tau_xs = over(1400.0, sqrt(boltzmann<-6>(e, 5)) * boltzmann<15>(e, 35)) + 80;
  const auto tau_r = over(9.5 * bell(v, -40, 1800) + 0.8, 1.0);
  const auto tau_s = over(5.0, boltzmann<5>(e, 20)) + (85 * bell(v, -45, 320) + 3);
  return std::tuple{relax(get<gate_xr1>(state), over(1.0, boltzmann<-7>(e, -26)), tau_xr1, dt),
                    relax(get<gate_xr2>(state), over(1.0, boltzmann<24>(e, -88)), tau_xr2, dt),
                    relax(get<gate_xs>(state), over(1.0, boltzmann<-14>(e, -5)), tau_xs, dt),
                    relax(get<gate_r>(state), over(1.0, boltzmann<-6>(e, 20)), tau_r, dt),
                    relax(get<gate_s>(state), over(1.0, boltzmann<5>(e, -20)), tau_s, dt)};
}

auto calcium_gates(const auto& state, const auto& e, double dt) {
  const auto& v = get<voltage>(state);
  const auto tau_d = (over(1.4, boltzmann(v, -35, -13)) + 0.25) * over(1.4, boltzmann<5>(e, -5)) +
                     over(1.0, boltzmann<-20>(e, 50));
  const auto late = boltzmann<10>(e, -30);
  const auto tau_f =
      over(200.0, boltzmann<-10>(e, 13)) + over(180.0, late) + (1102.5 * bell(v, -27, 225) + 20);
  const auto tau_f2 =
      over(31.0, boltzmann<-10>(e, 25)) + over(80.0, late) + 562 * bell(v, -27, 240);
  const auto bound = 1 + square(get<calcium_ss>(state) * (1 / 0.05));
  return std::tuple{
      relax(get<gate_d>(state), over(1.0, boltzmann(v, -8, -7.5)), tau_d, dt),
      relax(get<gate_f>(state), over(1.0, boltzmann<7>(e, -20)), tau_f, dt),
      relax(get<gate_f2>(state), over(0.67, boltzmann<7>(e, -35)) + 0.33, tau_f2, dt),
      relax(get<gate_f_cass>(state), over(0.6, bound) + 0.4, over(80.0, bound) + 2, dt)};
}

/// The reversal potential of an ion with one charge. The first logarithm can leave the loop.
auto nernst(const auto& outside, const auto& inside) {
  return thermal * (inline_log(outside) - inline_log(inside));
}

/// I_K1's open fraction.
auto inward_rectifier(const auto& drive) {
  const auto e = inline_exp(0.02 * drive);
  const auto alpha = over(0.1, fma(inline_exp(-0.06 * 200), power<3>(e), 1));
  const auto steep = power<25>(e);
  const auto beta =
      over((3 * inline_exp(0.0002 * (drive + 100)) + inline_exp(-0.1 * 10) * power<5>(e)) * steep,
           steep + 1);
  return alpha.top * beta.bottom / (alpha + beta).top;
}

/// I_Na + I_bNa
auto sodium_current(const auto& state, const auto& p) {
  const auto open = cube(get<gate_m>(state)) * get<gate_h>(state) * get<gate_j>(state);
  const auto reversal = nernst(get<na_o>(p), get<sodium>(state));
  return (get<g_na>(p) * open + get<g_bna>(p)) * (get<voltage>(state) - reversal);
}

/// I_K1 + I_Kr + I_to + I_pK + I_Ks
auto potassium_current(const auto& state, const auto& p) {
  constexpr double permeability = 0.03;  // Of the slow channel, to sodium.
  const auto& v = get<voltage>(state);
  const auto drive = v - nernst(get<k_o>(p), get<potassium>(state));
  const auto slow_drive = v - nernst(get<k_o>(p) + permeability * get<na_o>(p),
                                     get<potassium>(state) + permeability * get<sodium>(state));
  const auto rectifiers = get<g_k1>(p) * inward_rectifier(drive) +
                          get<g_kr>(p) * get<gate_xr1>(state) * get<gate_xr2>(state);
  const auto conductance = sqrt(get<k_o>(p) / 5.4) * rectifiers +
                           get<g_to>(p) * get<gate_r>(state) * get<gate_s>(state) +
                           get<g_pk>(p) / boltzmann(v, 25, -5.98);
  return conductance * drive + get<g_ks>(p) * square(get<gate_xs>(state)) * slow_drive;
}

/// I_CaL
auto l_type_current(const auto& state, const auto& p) {
  const auto z = (get<voltage>(state) - 15) * (2 / thermal);
  const auto exp_z = inline_exp(z);
  const auto open =
      get<gate_d>(state) * get<gate_f>(state) * get<gate_f2>(state) * get<gate_f_cass>(state);
  const auto gradient = 0.25 * get<calcium_ss>(state) * exp_z - get<ca_o>(p);
  return 2 * faraday * get<g_cal>(p) * open * bernoulli(z, exp_z) * gradient;
}

/// I_bCa + I_pCa
auto calcium_leak_and_pump(const auto& state, const auto& p) {
  const auto& ca = get<calcium>(state);
  const auto reversal = 0.5 * nernst(get<ca_o>(p), ca);
  return get<g_bca>(p) * (get<voltage>(state) - reversal) + get<g_pca>(p) * ca / (ca + 0.0005);
}

/// I_NaK and I_NaCa
auto exchangers(const auto& state, const auto& p) {
  const auto& na = get<sodium>(state);
  const auto u = get<voltage>(state) * (1 / thermal);
  const auto slowly_falling = inline_exp(-0.1 * u);
  const auto falling = power<10>(slowly_falling);
  const auto pump = get<p_nak>(p) * get<k_o>(p) / (get<k_o>(p) + 1) * na /
                    ((na + 40) * (1 + 0.1245 * slowly_falling + 0.0353 * falling));
  const auto inward = inline_exp(0.35 * u);
  const auto outward = inward * falling;
  const auto most = get<k_naca>(p) / ((cube(87.5) + cube(get<na_o>(p))) * (1.38 + get<ca_o>(p)));
  const auto net =
      get<ca_o>(p) * inward * cube(na) - 2.5 * cube(get<na_o>(p)) * outward * get<calcium>(state);
  return std::tuple{pump, most * net / (1 + 0.1 * outward)};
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
  static constexpr CellSummary summary{"ten-tusscher", "2",
                                       "ten Tusscher-Panfilov 2006 human epicardial cells", 0, 1};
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
       {"g_k1", "nS/pF", 5.405, positive, "inward rectifier conductance"},
       {"g_to", "nS/pF", 0.294, positive, "transient outward conductance"},
       {"g_kr", "nS/pF", 0.153, positive, "rapid delayed rectifier conductance"},
       {"g_ks", "nS/pF", 0.392, positive, "slow delayed rectifier conductance"},
       {"g_cal", "l/F/s", 0.0398, positive, "L-type calcium permeability"},
       {"g_bna", "nS/pF", 0.00029, positive, "background sodium conductance"},
       {"g_bca", "nS/pF", 0.000592, positive, "background calcium conductance"},
       {"g_pca", "pA/pF", 0.1238, positive, "largest current of the calcium pump"},
       {"g_pk", "nS/pF", 0.0146, positive, "plateau potassium conductance"},
       {"p_nak", "pA/pF", 2.724, positive, "largest current of the sodium-potassium pump"},
       {"k_naca", "pA/pF", 1000, positive, "largest current of the sodium-calcium exchanger"},
       {"v_rel", "1/ms", 0.102, positive, "rate of calcium release from the reticulum"},
       {"v_up", "mM/ms", 0.006375, positive, "largest uptake of calcium by the reticulum"},
       {"k_o", "mM", 5.4, positive, "extracellular potassium"},
       {"na_o", "mM", 140, positive, "extracellular sodium"},
       {"ca_o", "mM", 2, positive, "extracellular calcium"}});

  static auto step(const auto& state, const auto& parameter, double dt) {
    using namespace ten_tusscher;
    const auto [pump, exchanger] = exchangers(state, parameter);
    const auto l_type = l_type_current(state, parameter);
    const auto by_sodium = sodium_current(state, parameter) + 3 * (pump + exchanger);
    const auto by_potassium = potassium_current(state, parameter) - 2 * pump;
    const auto by_calcium = calcium_leak_and_pump(state, parameter) - 2 * exchanger;
    const auto growth = growth_at(get<voltage>(state));
    const double dilution = dt * amount_per_charge / cytoplasm;
    return std::tuple_cat(
        std::tuple{fma(-dt, by_sodium + by_potassium + by_calcium + l_type, get<voltage>(state))},
        sodium_gates(state, growth, dt), potassium_gates(state, growth, dt),
        calcium_gates(state, growth, dt),
        calcium_handling(state, parameter, by_calcium, l_type, dt),
        std::tuple{fma(-dilution, by_sodium, get<sodium>(state)),
                   fma(-dilution, by_potassium, get<potassium>(state))});
  }

  static double stiffness(const auto& parameter) { return std::get<ten_tusscher::g_na>(parameter); }
};

ADHEX_CELL_MODEL(TenTusscher)

}  // namespace adhex::model
