// The table [signals], and each beat's keys for it.
#include <cmath>

#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

std::vector<LeadSpec> twelve_leads(const std::string& key) {
  std::vector<LeadSpec> leads{{key, "I", {{"LA", 1}, {"RA", -1}}},
                              {key, "II", {{"LL", 1}, {"RA", -1}}},
                              {key, "III", {{"LL", 1}, {"LA", -1}}},
                              {key, "aVR", {{"RA", 1}, {"LA", -0.5}, {"LL", -0.5}}},
                              {key, "aVL", {{"LA", 1}, {"RA", -0.5}, {"LL", -0.5}}},
                              {key, "aVF", {{"LL", 1}, {"RA", -0.5}, {"LA", -0.5}}}};
  constexpr double third = 1.0 / 3;
  for (const char* chest : {"V1", "V2", "V3", "V4", "V5", "V6"})
    leads.push_back({key, chest, {{chest, 1}, {"RA", -third}, {"LA", -third}, {"LL", -third}}});
  return leads;
}

/// It is named as its sum is written: "A - 0.5 B".
LeadSpec weighted_lead(const Entry& table) {
  LeadSpec lead{table.key()};
  for (const std::string& electrode : table.names()) {
    const double weight = table.peek(electrode).between(-1e12, 1e12);
    if (weight == 0) continue;
    lead.name += lead.weights.empty() ? (weight < 0 ? "-" : "") : (weight < 0 ? " - " : " + ");
    if (std::abs(weight) != 1) lead.name += fmt::format("{:.6g} ", std::abs(weight));
    lead.name += electrode;
    lead.weights.emplace_back(electrode, weight);
  }
  if (lead.weights.empty()) bad_input("{} has no weight but 0", table.key());
  if (lead.name.size() > limits::name_length) lead.name = table.key();
  return lead;
}

LeadSpec read_lead(const Entry& entry) {
  if (entry.is_text()) return {entry.key(), entry.text(), {{entry.text(), 1}}};
  if (entry.is_table()) return weighted_lead(entry);
  const std::vector<Entry> pair = entry.list(limits::leads);
  if (pair.size() != 2 || pair[0].text() == pair[1].text())
    entry.reject(
        "an electrode's name as text, a pair of two different ones, or a table of weights");
  const std::string plus = pair[0].text();
  const std::string minus = pair[1].text();
  return {entry.key(), plus + '-' + minus, {{plus, 1}, {minus, -1}}};
}

std::vector<LeadSpec> read_leads(const Entry& entry) {
  if (entry.is_text() && entry.text() == "12-lead") return twelve_leads(entry.key());
  std::vector<LeadSpec> leads;
  if (entry.is_list()) {
    for (const Entry& one : entry.list(limits::leads)) leads.push_back(read_lead(one));
  }
  if (leads.empty()) entry.reject(R"("12-lead", or a list of leads)");
  return leads;
}

void read_electrodes(const Section& table, SignalsSpec& spec) {
  if (table["positions"]) spec.positions = read_positions(table["positions"], limits::leads);
  for (const Entry& field : table["lead_fields"].list(limits::lead_fields))
    spec.lead_fields.push_back(field.array_name());
  if (!table["positions"] && spec.lead_fields.empty())
    bad_input("[signals] needs electrodes: give signals.positions, or signals.lead_fields");
  if (!table["names"]) return;
  spec.names.emplace();
  for (const Entry& name : table["names"].list(limits::leads)) spec.names->push_back(name.text());
}

}  // namespace

void read_signals(const Section& root, JobFile& job) {
  if (!root["signals"]) return;
  const Section table =
      root["signals"].section({"positions", "lead_fields", "names", "leads", "electrode_radius",
                               "sigma_bath", "voltage_scale"});
  const model::Equation& equation = *model::find_equation(job.model);
  if (equation.scalar_cell() == nullptr)
    bad_input("[signals] is for cardiac models, and not for {}", job.model);
  if (!job.time.trace_interval)
    bad_input("[signals] needs time.trace_interval, the ms from one sample to the next");
  SignalsSpec& spec = job.signals.emplace();
  read_electrodes(table, spec);
  if (table["leads"]) spec.leads = read_leads(table["leads"]);
  if (equation.info().is_in_millivolts()) spec.numbers.voltage_scale = 1;
  for (const auto& [key, number] : {std::pair{"electrode_radius", &spec.numbers.electrode_radius},
                                    {"sigma_bath", &spec.numbers.sigma_bath},
                                    {"voltage_scale", &spec.numbers.voltage_scale}}) {
    if (!table[key]) continue;
    table[key].positive();
    *number = table[key].between(1e-9, 1e9);
  }
}

void read_filter(const Entry& entry, model::Term& term) {
  if (entry.is_text() && entry.text() == "none") return;
  if (entry.is_text() && entry.text() == "fit") {
    term.open_filter = {true, true, true};
    return;
  }
  if (!entry.is_table()) entry.reject(R"("none", "fit", or a table such as { low_pass = 40 })");
  const Section table = entry.section({"low_pass", "high_pass", "order", "causal"});
  const Entry low_pass = table["low_pass"];
  if (!low_pass && !table["high_pass"]) bad_input("{} needs low_pass or high_pass", entry.key());
  if (low_pass.is_text() && low_pass.text() != "fit") low_pass.reject("a number, or \"fit\"");
  term.open_filter = {low_pass.is_text(), !table["order"], !table["causal"]};
  model::Filter& filter = term.filter;
  if (low_pass && !low_pass.is_text()) filter.low_pass = low_pass.between(1, 1e9);
  if (table["high_pass"]) filter.high_pass = table["high_pass"].between(1e-3, 1e9);
  if (table["order"]) filter.order = table["order"].whole(1, model::Filter::highest_order);
  if (table["causal"]) filter.is_causal = table["causal"].boolean();
}

void read_beat_signals(const Section& table, const JobFile& job, BeatSpec& beat) {
  const Entry observed = table["observed_signals"];
  const Entry cotangent = table["signal_cotangent"];
  if (observed && cotangent)
    bad_input("give only one of {} and {}", observed.key(), cotangent.key());
  for (const char* key :
       {"signal_gain", "signal_offset", "signal_weight", "signal_smoothing", "signal_filter"}) {
    if (table[key] && !observed) bad_input("{} needs {}", table[key].key(), observed.key());
  }
  if (!observed && !cotangent) return;
  beat.signals = (observed ? observed : cotangent).array_name();
  if (!job.signals) bad_input("{} needs the table [signals]", beat.signals->key);
  model::Term& term = beat.signal_term;
  term.observation = observed ? model::Observation::traces : model::Observation::cotangent;
  if (cotangent) return;
  if (table["signal_weight"]) term.weight = table["signal_weight"].positive();
  term.smoothing = table["signal_smoothing"] ? table["signal_smoothing"].between(0, 1e9) : 0;
  beat.signal_gain_given = static_cast<bool>(table["signal_gain"]);
  const Entry gain = table["signal_gain"];
  beat.has_chest_gain = term.fit_gain = gain.is_text() && gain.text() == "groups";
  if (gain.is_text() && !term.fit_gain && gain.text() != "fit")
    gain.reject(R"(a number other than 0, "fit" or "groups")");
  if (!term.fit_gain) std::tie(term.gain, term.fit_gain) = read_gain(gain, job.kind);
  beat.signal_filter_given = static_cast<bool>(table["signal_filter"]);
  if (beat.signal_filter_given) read_filter(table["signal_filter"], term);
  const Entry offset = table["signal_offset"];
  if (!offset) return;
  beat.signal_offset_given = true;
  if (offset.is_text() && offset.text() != "fit") offset.reject("a number, or \"fit\"");
  if (offset.is_text()) {
    term.offset_rule = model::Term::Offset::fitted;
  } else {
    term.offset = offset.number();
  }
}

}  // namespace adhex::formats
