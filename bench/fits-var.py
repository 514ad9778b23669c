import sys,os,subprocess,time,json,argparse,pathlib
sys.path.insert(0,'bench');import versus_build as V
name=sys.argv[1]
o=argparse.Namespace(work=pathlib.Path('/tmp/vb'),data=pathlib.Path('../shared/data/biventricle'),steps=4000,memory=None,adhex=['build/bin/adhex'],nodes=1,threads=32);o.work.mkdir(exist_ok=True)
cmd=V.JOBS[name](o)
for v in sys.argv[2:]:
    env=dict(os.environ,ADHEX_STAGES='/tmp/st',**dict(x.split('=') for x in v.split(',') if '=' in x));open('/tmp/st','w').close()
    subprocess.run(['rm','-rf','/tmp/o'])
    p=subprocess.Popen(o.adhex+cmd+'--nodes 1 --threads 32 --out /tmp/o'.split(),env=env,stdout=subprocess.DEVNULL,stderr=open('/tmp/err','w'))
    n=5 if name[0]=='v' else 12
    while p.poll() is None:
        time.sleep(.2);L=[l.split(None,2) for l in open('/tmp/st') if l.endswith('\n')];R=[l for l in L if 'cReverse' in l[2]]
        if len(R)>n: p.terminate();p.wait();break
    else: print(v,open('/tmp/err').read()[-150:]);continue
    a,b=float(R[1][0]),float(R[n][0]);S=lambda w:sum(float(l[1]) for l in L if w in l[2] and a<=float(l[0])<b)/(n-1)
    print(name[:4],v,'%.3f fw %.3f rv %.3f'%((b-a)/(n-1),S('cForward'),S('cReverse')),'fine',[round(float(l[1]),1) for l in L if l[2].startswith('Forward')],flush=True)
