import java.util.*;
public class PacerModel {
  static class P { String v; double w, fl, rest, B, F; LinkedHashSet<S> open=new LinkedHashSet<>(); int next; double mem; P[] sub; P own; int head=-1; long saved; boolean woken;
    boolean room(double now){ return fl<w && now>=rest; }
    void saved(S s,double now){ double d= v.contains("worst")? now-open.getFirst().at : now-s.at; open.remove(s);
      double MB=1<<20; double t= v.contains("flat")? B*(1+0.5*Math.sqrt(MB/Math.max(w,v.contains("sub")?MB/4:MB))) : B*(1+Math.sqrt(MB/Math.max(MB,w))); double slack=1-d/t;
      if(slack<0||2*fl>=w) w=Math.max(F,w+0.5*Math.max(-1,slack)*(v.contains("full")?s.b:Math.min(s.b,w)));
      fl-=s.b; if(w<s.b&&!v.contains("norest")) rest=now+Math.min(d,t)*(s.b/w-1); } }
  static class S{P p;double at,end,b; P c;S(P p,double at,double end,double b){this.p=p;this.at=at;this.end=end;this.b=b;}}
  static String run(String v,double B,double first,double floor,int n,int L,double rate,double slow,double block,double base,double noise){
    Random r=new Random(1); double[] free=new double[L]; PriorityQueue<S> q=new PriorityQueue<>(Comparator.comparingDouble(s->s.end)); List<P> ps=new ArrayList<>();
    for(int i=0;i<n;i++){P p=new P();p.v=v;p.B=B;p.w=first*(1<<20);p.F=floor*(1<<20);p.next=i;p.sub=new P[L];for(int l=0;l<L;l++){if(!v.contains("each")){p.sub[l]=p;continue;}P c=p.sub[l]=new P();c.v=v;c.B=B;c.F=p.F;c.w=Math.max(c.F,p.w/L);}ps.add(p);q.add(new S(p,0,r.nextDouble()*.2,0));}
    double early=0,late=0,tot=0,t100=0,T=120;
    while(true){S s=q.remove();double now=s.end;if(now>T)break;P p=s.p; if(s.b>0){s.c.saved(s,now);p.mem-=s.b;p.saved++;tot+=s.b;if(t100==0&&tot>=50e6)t100=now;}else p.woken=false;
      if(p.head<0)p.head=r.nextInt(L);while(p.sub[p.head].room(now)&&(n==1||p.mem<64e6)){int l=p.head;p.head=r.nextInt(L);P c=p.sub[l];free[l]=Math.max(free[l],now)+block/(l==0?rate*slow:rate);S x=new S(p,now,free[l]+base+noise*r.nextDouble(),block);x.c=c;c.open.add(x);c.fl+=block;p.mem+=block;q.add(x);
        if(now<30)early=Math.max(early,free[l]-now);else late=Math.max(late,free[l]-now);}
      double re=p.sub[p.head].rest;if(now<re&&!p.woken){p.woken=true;q.add(new S(p,now,re,0));}}
    long min=ps.stream().mapToLong(p->p.saved).min().getAsLong();
    return String.format("%5.1f/%4.1fs %3.0f%% f%.2f t%.1f",early,late,100*tot/T/(L*rate*slow),min*block*n/tot,t100);}
  public static void main(String[] a){
    Object[][] vs={{"mean",1.5,8.,1.},{"each",1.5,8.,1.},{"each norest",1.5,8.,.06},{"each",1.5,8.,.06},{"each full",1.5,8.,.06},{"each",1.5,8.,.015},{"each",1.5,4.,.015}};
    double[][] cs={{276,12,40e6,1,3e5,.1,0},{276,12,40e6,.4,3e5,.1,0},{2000,30,100e6,.4,1e6,.1,0},{1,1,100e6,1,5e5,0,2},{1,1,100e6,1,5e5,1.2,0},{32,1,60e6,1,5e5,.08,0},{1,1,300e6,1,5e5,.1,0},{1,12,40e6,1,5e5,.1,0},{8,3,100e6,1,5e5,.1,0}};
    for(var v:vs){System.out.printf("%-30s",Arrays.toString(v));for(var c:cs)System.out.print(" |"+run((String)v[0],(double)v[1],(double)v[2],(double)v[3],(int)c[0],(int)c[1],c[2],c[3],c[4],c[5],c[6]));System.out.println();}}
}
