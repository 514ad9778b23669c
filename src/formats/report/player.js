// Plays the movies that figure.cpp and viewer.cpp wrote.
"use strict";

/** Has the controls in `root` call show(frame). Returns a function that stops them. */
function play(root, show) {
  const times = root.dataset.times.split(" ");
  const [button, slider, clock] = root.children;
  let timer = null;
  const update = () => ((clock.textContent = `${times[slider.value]} ms`), show(Number(slider.value)));
  const stop = () => (clearInterval(timer), (timer = null), (button.textContent = "Play"));
  const advance = () => ((slider.value = (Number(slider.value) + 1) % times.length), update());
  slider.max = times.length - 1;
  slider.oninput = () => (stop(), update());
  button.onclick = () => {
    if (timer) return stop();
    timer = setInterval(advance, Math.min(Math.max(6000 / times.length, 50), 500));
    button.textContent = "Pause";
  };
  update();
  return stop;
}

for (const controls of document.querySelectorAll("figure .player")) {
  const planes = [...controls.parentNode.querySelectorAll(".plane")].map((svg) => svg.querySelectorAll(".frame"));
  play(controls, (shown) => {
    for (const frames of planes) frames.forEach((frame, i) => frame.setAttribute("display", i === shown ? "inline" : "none"));
  });
}
